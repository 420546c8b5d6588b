# A proxy URL, an upgraded genesis and extreme settings

Status: fixed. Found by the independent, model-run operator and gateway tests.

## How it showed

The commands rejected the URL of the packaged nginx configuration. `/v1/genesis` of an upgraded chain violated its schema. Some accepted settings gave a node that never worked.

## Cause

Endpoints had no path. The schema required members of format 3. Most settings had the range 1 to 2^50.

## Fix

An endpoint has an optional path and port. The schema covers all three formats.

A localnet was started, funded and traded on with each of 55 integer settings at both ends of its range. Six of the 110 runs failed. Three gateway buffers now have a minimum, and the key cache has a maximum. The other two asked for more free disk space than exists, to which the node reacts as documented; `localnet` now names the refusal when it times out.

## Tests

`test_follower_behind_nginx_claims_only_what_it_knows`, `test_old_genesis_matches_the_api_schema` and `test_setting_with_which_no_node_works_is_refused` in `tests/process`.

## Cost

None.
