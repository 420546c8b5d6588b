#include "gateway/routes.h"
#include "gateway/transport/compression.h"

namespace furrow::gateway {
namespace {

using namespace std::string_view_literals;

struct WebFile {
  std::string_view path;
  std::string_view content;
};

constexpr WebFile kWebFiles[] = {
#include "web_files.inc"
};

std::string_view get_content_type(std::string_view path) {
  if (path.ends_with(".html")) return "text/html; charset=utf-8";
  if (path.ends_with(".css")) return "text/css; charset=utf-8";
  return path.ends_with(".svg") ? "image/svg+xml" : "text/javascript; charset=utf-8";
}

// The trading page fails over to the nodes that its user lists. No other site may frame its buttons.
std::string_view get_content_security_policy(std::string_view path) {
  if (path == "/trade.html") return "default-src 'self'; connect-src http: https: ws: wss:; frame-ancestors 'none'";
  return path.ends_with(".html") ? "default-src 'self'" : "";
}

HttpResponse make_file_response(const WebFile& file) {
  return add_gzip_body({.content_type = get_content_type(file.path),
                        .body = std::string{file.content},
                        .content_security_policy = get_content_security_policy(file.path)});
}

}  // namespace

void add_page_routes(Router& router) {
  for (const WebFile& file : kWebFiles) {
    // Links to the page often gain parameters.
    router.add_unparsed_route(
        "GET", file.path == "/index.html" ? "/" : file.path,
        [response = make_file_response(file)](const TargetValues& /*values*/, const HttpRequest& /*request*/,
                                              const Responder& respond) { respond(response); });
  }
}

}  // namespace furrow::gateway
