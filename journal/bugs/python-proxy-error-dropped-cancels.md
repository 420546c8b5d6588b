# One HTTP 404 of a reverse proxy dropped a cancel

In an independent, model-run test, a client's only node restarted behind a proxy that answers 404 for an absent route. The Python client raised `ConfigurationError` for a `CancelAll` and for its stream, and the order stayed open.

Any answer that is not the API's, and any TLS error, counted as a wrong URL, even from an endpoint that had just served this chain. Now they count only until the endpoint has given this chain's status once,
and a refused handshake only until it has completed one. Another chain's id remains final. The other two clients retry every such error.

`test_cancel_outlasts_a_proxy_that_answers_404_during_a_restart` fails without the fix.

## Cost

If a URL that has worked later points to something other than a node, calls end with their timeout, 30 s for a query, instead of at once. The client stores which endpoints have worked, and sends no further request.
