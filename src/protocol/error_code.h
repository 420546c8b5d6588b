#pragma once

#include <boost/describe/enum.hpp>

namespace furrow {

// Why a validator refused a client's submission or query. The values are on the wire: append only.
BOOST_DEFINE_ENUM_CLASS(ErrorCode,
                        // The validator's condition. Retry later or elsewhere.
                        no_quorum, consensus_stalled, recovering, syncing, disk_full, overloaded, rate_limited,
                        // The input. A retry fails again.
                        malformed, too_large, invalid_signature, expiry_too_soon, expiry_too_late, unknown_account,
                        not_found, history_unavailable,
                        // The connection.
                        slow_reader, too_many_subscriptions,
                        // The validator's condition.
                        clock_skew,
                        // The input.
                        superseded)

}  // namespace furrow
