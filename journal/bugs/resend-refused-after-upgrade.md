# The resend of an executed request was refused

Status: current.

The test `resend_after_upgrade_is_refused` committed a withdrawal on 0.4.0, upgraded the nodes and sent the same bytes again. Every node answered `malformed`, so the client reported that the
withdrawal would never execute. The check of the obsolete nonce tag was part of parsing, which precedes the lookup of the result.

Two more paths had the same mistake. A copy with a damaged signature has the id of the executed request, and got `invalid_signature`. And a node that was catching up answered `expiry_too_soon`
or `expiry_too_late`, although its state could lack the request's block.

Parsing now refuses only what no rules version executes: a bad encoding, size, action count or sequence. The lookup comes next, also for an invalid signature. Every other permanent refusal
needs a state with all commits that were known on arrival. Until then the submission waits, or gets `syncing` if the state is stale. A follower runs the same gateway, and passes on no permanent refusal of an upstream.

`ResendTest.ReturnsTheResultBeforeAnyOtherCheck` and `ResendTest.StaleStateGivesNoPermanentRefusal` show it. The cost is a signature check for a tagged request, and that a client with a wrong clock
hears `syncing` instead of the cause from a node that is behind.
