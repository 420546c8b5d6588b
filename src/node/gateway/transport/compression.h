#pragma once

#include "gateway/transport/http.h"

// The gzip content coding, for the large responses that the web page needs on a slow link.
namespace furrow::gateway {

// Returns `response` with a `gzip_body`. It costs about 1 ms for each 200 kB of JSON, so do it once or on a worker.
[[nodiscard]] HttpResponse add_gzip_body(HttpResponse response);

// Whether this value of the header Accept-Encoding names gzip with a weight above 0.
[[nodiscard]] bool accepts_gzip(std::string_view accept_encoding);

}  // namespace furrow::gateway
