# `furrow history` and `tickers` waited 5 s for a paused endpoint

Status: fixed. Found by an independent, model-run test of the clients.

**Symptom.** With a paused first endpoint, each page took 5 s. Other queries move on after 0.5 s.

**Cause.** `fetch_page` had its own sequential loop over the endpoints.

**Fix.** It uses `race_endpoints`, like the other queries.

**Test.** `test_table_command_asks_a_second_endpoint_while_the_first_is_paused`.

**Cost.** A page that takes over 0.5 s is also requested from a second endpoint.
