#include "gateway/routes.h"

namespace furrow::gateway {
namespace {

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

}  // namespace

void add_page_routes(Router& router) {
  for (const WebFile& file : kWebFiles) {
    router.add_immediate_route(file.path == "/index.html" ? "/" : file.path, [file] {
      return HttpResponse{.content_type = get_content_type(file.path), .body = std::string{file.content}};
    });
  }
}

}  // namespace furrow::gateway
