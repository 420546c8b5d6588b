# A large receipt stopped the Python client's streams and history

Status: current.

The independent, model-run client, exchange and public-reports tests each made one large block: 280,000 events in a receipt, a page over 32 MiB, or
60,000 fills. The client had fixed limits on bytes, events and time, so it dropped every validator at that block, without an end.

Without limits, one faulty endpoint could exhaust the client's memory. They now grow fourfold whenever `f + 1` endpoints have exceeded them. If fewer
can serve the block, as with a single archive, their claim counts up to 512 MiB. A stream's idle timeout grows in the same way. Proven pages have no
limit on events, and are decoded lazily. History is requested with `events=false`.

`test_python_large_results.py` scales the limits down, and fails without the fix. The three original cases pass on a node without the bound on a
request's work. Each step of a WebSocket limit costs `f + 1` aborted downloads, and decoding a million events blocks the event loop for seconds.
