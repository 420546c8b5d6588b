#include "network/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "common/assert.h"

namespace furrow::network {
namespace {

std::string take_openssl_error() {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "connection closed";
}

std::optional<PublicKey> extract_public_key(const X509* certificate) {
  const EVP_PKEY* const key = X509_get0_pubkey(certificate);
  PublicKey public_key;
  std::size_t size = PublicKey::size();
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_public_key(key, public_key.data(), &size) != 1) {
    return std::nullopt;
  }
  return public_key;
}

// Replaces certificate chain validation. TLS itself then proves that the peer holds the private key.
int verify_certificate(X509_STORE_CTX* store, void* trusted_keys) {
  const auto public_key = extract_public_key(X509_STORE_CTX_get0_cert(store));
  if (public_key && static_cast<const std::set<PublicKey>*>(trusted_keys)->contains(*public_key)) return 1;
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
  return 0;
}

bool install_identity(SSL_CTX* context, const crypto::PrivateKey& private_key) {
  const std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> key{
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, private_key.data(), crypto::PrivateKey::size()),
      EVP_PKEY_free};
  const std::unique_ptr<X509, void (*)(X509*)> certificate{X509_new(), X509_free};
  return key && certificate && X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0) != nullptr &&
         X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0) != nullptr &&
         X509_set_pubkey(certificate.get(), key.get()) == 1 && X509_sign(certificate.get(), key.get(), nullptr) > 0 &&
         SSL_CTX_use_cert_and_key(context, certificate.get(), key.get(), nullptr, 1) == 1;
}

}  // namespace

TlsContext::TlsContext(const crypto::PrivateKey& private_key, std::set<PublicKey> trusted_keys)
    : trusted_keys_{std::move(trusted_keys)}, context_{SSL_CTX_new(TLS_method()), SSL_CTX_free} {
  SSL_CTX* const context = context_.get();
  const bool is_configured = context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                             SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                             SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
                             SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1 &&
                             SSL_CTX_set_num_tickets(context, 0) == 1 && install_identity(context, private_key);
  FURROW_ASSERT(is_configured, "TLS configuration failed: {}", take_openssl_error());
  constexpr long kMaxCertificateBytes = 2 * kKibibyte;
  SSL_CTX_set_max_cert_list(context, kMaxCertificateBytes);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, verify_certificate, &trusted_keys_);
}

TlsSession::TlsSession(const TlsContext& context, TlsRole role, int socket, std::uint64_t key_update_interval_bytes)
    : ssl_{SSL_new(context.context_.get()), SSL_free}, key_update_interval_bytes_{key_update_interval_bytes} {
  FURROW_ASSERT(ssl_ && SSL_set_fd(ssl_.get(), socket) == 1, "cannot create a TLS session: {}", take_openssl_error());
  (role == TlsRole::client ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

// verify_certificate() still runs and records its result, and the peer still proves that it holds the private key.
void TlsSession::allow_unknown_key() { SSL_set_verify(ssl_.get(), SSL_VERIFY_NONE, nullptr); }

bool TlsSession::is_peer_key_unknown() const { return SSL_get_verify_result(ssl_.get()) == X509_V_ERR_CERT_REJECTED; }

TlsStatus TlsSession::continue_handshake() { return classify_result(SSL_do_handshake(ssl_.get())); }

TlsStatus TlsSession::write_record(ByteView plaintext) {
  return classify_result(SSL_write(ssl_.get(), plaintext.data(), static_cast<int>(plaintext.size())));
}

TlsStatus TlsSession::read_record(Bytes& plaintext) {
  plaintext.resize(kMaxTlsRecordBytes);
  const int size = SSL_read(ssl_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
  plaintext.resize(std::max(size, 0));
  return classify_result(size);
}

TlsStatus TlsSession::classify_result(int result) {
  if (result > 0) return TlsStatus::done;
  switch (SSL_get_error(ssl_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return TlsStatus::want_read;
    case SSL_ERROR_WANT_WRITE:
      return TlsStatus::want_write;
    case SSL_ERROR_SSL:
      rejection_reason_ = "TLS: " + take_openssl_error();
      if (is_peer_key_unknown()) {
        rejection_reason_ =
            "its key is neither a validator's in this node's epoch nor in network.follower_keys; if this node has "
            "missed changes of keys, set epochs_file";
      }
      return TlsStatus::rejected;
    default:
      ERR_clear_error();
      return TlsStatus::closed;
  }
}

PublicKey TlsSession::get_peer_key() const { return *extract_public_key(SSL_get0_peer_certificate(ssl_.get())); }

void TlsSession::detach_socket() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "furrow buffers");
    BIO_meth_set_read(created, read_input);
    BIO_meth_set_write(created, write_output);
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return created;
  }();
  BIO* const bio = BIO_new(method);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
}

int TlsSession::read_input(BIO* bio, char* destination, int capacity) {
  ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t size = std::min(input.size(), static_cast<std::size_t>(capacity));
  std::memcpy(destination, input.data(), size);
  input = input.subspan(size);
  return static_cast<int>(size);
}

int TlsSession::write_output(BIO* bio, const char* source, int size) {
  // Outside encrypt(), TLS writes only the alert that precedes a close.
  if (Bytes* const output = static_cast<TlsSession*>(BIO_get_data(bio))->output_) {
    const auto* const bytes = reinterpret_cast<const std::uint8_t*>(source);
    output->insert(output->end(), bytes, bytes + size);
  }
  return size;
}

Result<void> TlsSession::encrypt(ByteView plaintext, Bytes& ciphertext) {
  if (plaintext.empty()) return {};
  bytes_since_key_update_ += plaintext.size();
  if (bytes_since_key_update_ >= key_update_interval_bytes_ &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    bytes_since_key_update_ = 0;
  }
  output_ = &ciphertext;
  const TlsStatus status = write_record(plaintext);
  output_ = nullptr;
  if (status != TlsStatus::done) return make_error("encryption failed: {}", rejection_reason_);
  return {};
}

Result<ByteView> TlsSession::decrypt(ByteView ciphertext, std::span<std::uint8_t> buffer) {
  input_ = ciphertext;
  std::size_t used_size = 0;
  while (!input_.empty()) {
    const int size = SSL_read(ssl_.get(), buffer.data() + used_size, static_cast<int>(buffer.size() - used_size));
    const TlsStatus status = classify_result(size);
    if (status == TlsStatus::done) {
      used_size += size;
    } else if (status != TlsStatus::want_read) {
      return make_error("decryption failed: {}", status == TlsStatus::rejected ? rejection_reason_ : "TLS closed");
    }
  }
  return ByteView{buffer.first(used_size)};
}

}  // namespace furrow::network
