#include "client/endpoint_stream.h"

#include "common/assert.h"

namespace furrow::client {
namespace {

namespace ssl = boost::asio::ssl;

// The authorities are loaded once, and only by a process that uses TLS.
ssl::context& get_tls_context() {
  static ssl::context shared_context = [] {
    ssl::context context{ssl::context::tls_client};
    SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
    context.set_verify_mode(ssl::verify_peer);
    context.set_default_verify_paths();
    return context;
  }();
  return shared_context;
}

}  // namespace

EndpointStream::EndpointStream(const executor_type& executor, const Endpoint& endpoint) : tcp_stream_{executor} {
  if (!endpoint.uses_tls) return;
  SSL* const connection = tls_stream_.emplace(tcp_stream_, get_tls_context()).native_handle();
  // OpenSSL 3 matches a host that is an IP address against the certificate's addresses.
  const int result = SSL_set1_host(connection, endpoint.host.c_str());
  FURROW_ASSERT(result == 1, "SSL_set1_host returned {} for host {}", result, endpoint.host);
  if (!endpoint.has_ip_address()) SSL_set_tlsext_host_name(connection, endpoint.host.c_str());
}

std::string EndpointStream::describe_error(boost::system::error_code error) {
  const auto result = tls_stream_ ? SSL_get_verify_result(tls_stream_->native_handle()) : X509_V_OK;
  if (result == X509_V_OK) return error.message();
  return fmt::format("invalid TLS certificate: {}; SSL_CERT_FILE selects the trusted authorities",
                     X509_verify_cert_error_string(result));
}

}  // namespace furrow::client
