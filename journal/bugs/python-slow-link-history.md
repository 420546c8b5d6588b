# The Python client could not read fill history over a slow link

Status: current.

The independent, model-run client test read 1,200 fills at 2 Mbit/s, and got `UnavailableError` after 30 s. The 3 s timeout applied to a whole
response, and each retry asked for 1,000 fills with their proofs again.

The timeout now applies to silence, and `query_timeout_s` bounds the total. The first page has 32 fills, and the limit then follows the time that a
page takes. A response that is still arriving counts as overdue only after some seconds, because further downloads would share the same link.

`test_page_that_arrives_for_longer_than_the_failover_timeout_is_read` fails without the fix. A long history takes about five more pages.
