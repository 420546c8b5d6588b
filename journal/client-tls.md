# TLS for the client commands

Operators publish nodes behind reverse proxies, but the commands accepted only `http`.

| Option | Verdict |
|---|---|
| Debian 12's libcurl, linked statically | It depends on Kerberos, of which Debian has no static library. |
| libcurl, linked dynamically | The release binary would need libcurl and its twelve dependencies instead of only glibc. |
| Asio's stream over the OpenSSL that the peer links use | Chosen. `EndpointStream` serves both HTTP and WebSocket, and adds no dependency. |

A static OpenSSL looks for authorities where Debian keeps them. Other systems need `SSL_CERT_FILE`, which the error message names.
