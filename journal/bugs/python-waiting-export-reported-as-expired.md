# An executed withdrawal was reported as expired

An independent, model-run test stored six submitted withdrawals of a client without a connection, and executed them with another. The first client then raised `RequestExpiredError` for three.

The queue loaded the exported versions only of its oldest request. The others expired without a version, which counts as "no copy was sent". Now every abandonment loads them first, whatever its cause.
A request that a second client also holds is exported at that moment, because that client could sign it later. The other two clients cannot export a request that waits.

`test_request_that_is_exported_while_it_waits_stays_undecided_after_its_expiry` fails without the fix.

## Cost

Such a request ends only with a proof or with f + 1 reports, so during an outage its caller waits, up to `outcome_timeout_s`, where it got an error at the expiry. One that a second client holds costs a signature when it is abandoned. Other requests cost nothing.
