#include "common/clock.h"
#include "gateway/routes.h"
#include "protocol/change_rules.h"
#include "protocol/epoch_page.h"

namespace furrow::gateway {
namespace {

// A closing block must fit in a proposal.
constexpr std::size_t kMaxChangeBytes = 256 * kKibibyte;

struct EpochParameters {
  EpochNumber from = 0;
  FURROW_RECORD(EpochParameters, from)
};

struct AcceptedChange {
  Hash change_id;
  FURROW_RECORD(AcceptedChange, change_id)
};

HttpResponse make_epoch_page(const SharedEpochs& epochs, std::uint16_t signal_count, EpochNumber first_number) {
  const Chain& chain = epochs->get_latest_chain();
  const Epoch& epoch = chain.get_epoch();
  EpochPage page{epoch.number,        epoch.id,    epoch.root_height, get_next_sequence(chain, std::nullopt),
                 epoch.rules_version, signal_count};
  for (PeerIndex index = 0; chain.is_validator(index); ++index) {
    const GenesisValidator& validator = chain.get_genesis().validators[index];
    const auto address = epoch.addresses.find(index);
    page.validators.push_back({index, validator.name, validator.public_key, validator.get_operator_key(),
                               address == epoch.addresses.end() ? std::nullopt : std::optional{address->second},
                               get_next_sequence(chain, index)});
  }
  page.history_id = epochs->get_history_id();
  page.from = first_number;
  page.proofs = epochs->list_proofs(first_number, EpochPage::kTargetBytes);
  for (const EpochProof& proof : page.proofs) page.encoded_blocks.push_back(encode(proof.block));
  return make_json_response(page);
}

Result<SignedChange> read_change(const SharedEpochs& epochs, const crypto::Verifier& verifier, std::string_view body) {
  Result<SignedChange> signed_change = json::parse_record<SignedChange>(body);
  if (!signed_change) return signed_change;
  FURROW_RETURN_IF_ERROR(verify_change(epochs->get_latest_chain(), verifier, *signed_change, read_unix_time_ms()));
  return signed_change;
}

void submit_change(Environment& environment, NoParameters /*parameters*/, const HttpRequest& request,
                   const Responder& respond) {
  if (environment.is_follower())
    return respond(make_error_response(ErrorCode::not_found, "a follower takes no changes; submit to a validator"));
  if (request.body.size() > kMaxChangeBytes) {
    return respond(make_error_response(ErrorCode::too_large, fmt::format("the change has {} bytes; expected at most {}",
                                                                         request.body.size(), kMaxChangeBytes)));
  }
  // Its epoch may be an old one, and its peers would not get the change.
  if (!environment.consensus.has_quorum_links) return respond(make_error_response(ErrorCode::no_quorum));
  if (environment.consensus.is_recovering) return respond(make_error_response(ErrorCode::recovering));
  if (!environment.can_queue_job(*request.share) ||
      !request.share->can_acquire(Resource::unparsed_bytes, request.body.size(),
                                  environment.options.max_total_input_bytes))
    return respond(make_error_response(ErrorCode::overloaded));
  const auto make_work = [&environment, body = request.body] {
    return std::bind_front(read_change, environment.epochs, std::cref(environment.context.verifier), body);
  };
  const auto finish = [&environment, respond, share = request.share,
                       size_bytes = request.body.size()](Result<SignedChange> verified) {
    if (!verified) {
      share->charge_invalid_input(size_bytes, read_monotonic_time());
      return respond(make_error_response(ErrorCode::malformed, verified.error().message));
    }
    // Leaders would hold it, and the replaced validator would refuse orders meanwhile.
    const std::vector<PeerIndex> replaced_indexes = list_replaced_indexes(verified->change);
    if (environment.sync.includes_all_archives(replaced_indexes)) {
      return respond(make_error_response(ErrorCode::syncing,
                                         "the change may replace the last validator without a retention limit; "
                                         "remove the limits of another and wait for its download, or set one there; "
                                         "a disconnected validator can be replaced after 10 minutes"));
    }
    if (!environment.sync.can_replace_keys(replaced_indexes)) {
      return respond(make_error_response(ErrorCode::syncing,
                                         "this key is not replaced until this validator and a quorum hold the history; "
                                         "wait until their /readyz succeeds"));
    }
    HttpResponse response =
        make_json_response(AcceptedChange{hash_change(environment.context.chain.get_id(), verified->change)});
    response.status = 202;
    environment.context.outbox.send<ConsensusInput>(SubmitChange{*std::move(verified)});
    respond(std::move(response));
  };
  environment.parser.queue_job(request.share, {request.share, Resource::unparsed_bytes, request.body.size()}, make_work,
                               finish);
}

}  // namespace

void add_epoch_routes(Router& router, Environment& environment) {
  router.add_route<EpochParameters>(
      "GET", "/v1/epochs", [&environment](EpochParameters parameters, const HttpRequest& request, Responder respond) {
        if (!environment.is_open()) return respond(make_error_response(ErrorCode::recovering));
        if (!environment.can_queue_job(*request.share)) return respond(make_error_response(ErrorCode::overloaded));
        const auto make_work = [&environment, parameters] {
          return std::bind_front(make_epoch_page, environment.epochs, environment.consensus.signal_count,
                                 parameters.from);
        };
        environment.queries.queue_job(request.share, make_work, std::move(respond));
      });
  router.add_route<NoParameters>("POST", "/v1/changes", std::bind_front(submit_change, std::ref(environment)));
}

}  // namespace furrow::gateway
