#pragma once

#include <openssl/types.h>

#include <memory>
#include <set>

#include "common/result.h"
#include "crypto/ed25519.h"

namespace furrow::network {

inline constexpr std::size_t kMaxTlsRecordBytes = 16 * kKibibyte;

// TLS 1.3 in which both sides present a self-signed certificate. Only the certificate's Ed25519 key is examined.
class TlsContext {
 public:
  TlsContext(const crypto::PrivateKey& private_key, std::set<PublicKey> trusted_keys);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  // Only the thread that performs the handshakes may call it.
  void set_trusted_keys(std::set<PublicKey> keys) { trusted_keys_ = std::move(keys); }

 private:
  friend class TlsSession;
  std::set<PublicKey> trusted_keys_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

enum class TlsRole : std::uint8_t { client, server };

// The outcome of an operation on a non-blocking socket. After want_read or want_write, repeat the call.
enum class TlsStatus : std::uint8_t { done, want_read, want_write, closed, rejected };

// One connection's TLS state, used by one thread at a time. It performs the handshake directly on a socket. After
// detach_socket() it only transforms buffers, so that one system call can carry many records.
class TlsSession {
 public:
  // Well below the limit that RFC 8446, section 5.5, sets for one AES-GCM key.
  static constexpr std::uint64_t kKeyUpdateIntervalBytes = std::uint64_t{64} * 1024 * kMebibyte;

  TlsSession(const TlsContext& context, TlsRole role, int socket,
             std::uint64_t key_update_interval_bytes = kKeyUpdateIntervalBytes);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Lets a client's handshake succeed with a key that is not trusted.
  void allow_unknown_key();
  [[nodiscard]] TlsStatus continue_handshake();
  [[nodiscard]] TlsStatus write_record(ByteView plaintext);
  // Reads no further than the end of the next record.
  [[nodiscard]] TlsStatus read_record(Bytes& plaintext);
  // Why the last call returned TlsStatus::rejected.
  [[nodiscard]] const std::string& get_rejection_reason() const { return rejection_reason_; }
  // Available after the handshake.
  [[nodiscard]] PublicKey get_peer_key() const;
  [[nodiscard]] bool is_peer_key_unknown() const;

  void detach_socket();
  // Appends records to `ciphertext`.
  [[nodiscard]] Result<void> encrypt(ByteView plaintext, Bytes& ciphertext);
  // Consumes all of `ciphertext` and keeps an incomplete record for the next call. Returns the used part of `buffer`,
  // which must be larger than `ciphertext` by more than kMaxTlsRecordBytes.
  [[nodiscard]] Result<ByteView> decrypt(ByteView ciphertext, std::span<std::uint8_t> buffer);

 private:
  static int read_input(BIO* bio, char* destination, int capacity);
  static int write_output(BIO* bio, const char* source, int size);
  TlsStatus classify_result(int result);

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::uint64_t key_update_interval_bytes_;
  std::uint64_t bytes_since_key_update_ = 0;
  std::string rejection_reason_;
  ByteView input_;
  Bytes* output_ = nullptr;
};

}  // namespace furrow::network
