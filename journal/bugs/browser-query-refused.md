# A page was refused for a query that browsers send

Status: current.

An independent, model-run test of the libraries' assumptions got status 400 for `/trade.html?source=a|b`. Boost.URL parses by RFC 3986, and the URL standard of browsers leaves
more characters unescaped in a query, and a stray `%`. `parse_target` now escapes those first, at the cost of one copy of the target.
`HttpTest.ServesAPageWithAnyQueryThatBrowsersSend` checks it.
