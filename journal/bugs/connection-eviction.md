# Closed connections delayed new clients

**Found by** the independent, model-run gateway test. One client that sent `?wait=true` queries and closed each socket made other addresses wait seconds for a new connection.

**Cause.** At `max_connections`, each accept searched all of that client's nodes in the share tree for one to evict, including tens of thousands whose connections had ended.

**Fix.** Each node keeps its connected children in eviction order. Activity changes too often to reorder the set each time, so an entry is refreshed only when it comes first.
Closing a connection when its input ends was rejected, because a client may shut down its sending side and still expect the response.
A new connection now takes at most 4 ms during a flood of 3,800 a second.

**Test.** `ShareTest.EvictsTheLeastRecentlyUsedConnectionOfTheLargestClient` covers the order. `ShareTest.SearchesNoClosedConnectionForAnEviction` shows that the search omits closed connections.

**Cost.** Four set updates for each opened or closed connection.
