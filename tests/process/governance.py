"""Runs `furrow governance` against a localnet, as docs/epochs.md describes."""

import itertools
import json
import shutil
import signal
from pathlib import Path

from localnet import Localnet, reserve_address, run_furrow, wait_until


class Operators:
    """Holds every validator's operator key."""

    def __init__(self, localnet: Localnet) -> None:
        self.localnet = localnet
        self.key_files = [Path(entry["operator_key_file"]) for entry in localnet.description["validators"]]
        self.quorum = len(self.key_files) - (len(self.key_files) - 1) // 3
        self._file_numbers = itertools.count()

    def make_path(self, suffix: str) -> Path:
        return self.localnet.directory / f"governance-{next(self._file_numbers)}{suffix}"

    def create_key(self) -> tuple[Path, str]:
        key_file = self.make_path(".key")
        return key_file, run_furrow("keygen", "--output", key_file).stdout.strip()

    def propose_change(self, change: object, *arguments: object) -> Path:
        change_file, proposal_file = self.make_path(".json"), self.make_path(".proposal")
        change_file.write_text(json.dumps(change))
        self.localnet.run_client(
            "governance", "propose", "--change", change_file, "--output", proposal_file, *arguments
        )
        return proposal_file

    def sign_proposal(self, proposal_file: Path, key_files: list[Path]) -> str:
        return run_furrow("governance", "sign", proposal_file, *(f"--key={path}" for path in key_files)).stdout

    def apply_change(self, change: dict[str, object], *new_key_files: Path) -> Path:
        """Returns the proposal file once the change has committed."""
        proposal_file, index = self.propose_change(change), change.get("sole_operator")
        operator_key_files = [self.key_files[index]] if isinstance(index, int) else self.key_files[: self.quorum]
        self.sign_proposal(proposal_file, [*operator_key_files, *new_key_files])
        self.localnet.run_client("governance", "submit", proposal_file)
        return proposal_file

    def replace_validator(self, index: int, keeps_disk: bool, before_restart=lambda: None) -> None:
        """Gives the validator a new key, name, peer address and operator. Its API address stays."""
        (key_file, public_key), (operator_key_file, operator_key) = self.create_key(), self.create_key()
        address = reserve_address(self.localnet.resources)
        update = {"index": index, "name": f"successor-{index}", "address": address}
        update |= {"public_key": public_key, "operator_key": operator_key}
        self.apply_change({"update_validators": [update]}, key_file, operator_key_file)
        self.key_files[index] = operator_key_file
        validator = self.localnet.validators[index]
        wait_until(lambda: validator.fetch_json("/v1/status")["connected_peer_count"] == 0, "its links close")
        validator.kill_process(signal.SIGTERM)
        before_restart()
        settings = [f"key_file={key_file}", f"validator_index={index}", f"network.listen_address={address}"]
        if not keeps_disk:
            shutil.rmtree(validator.data_directory)
            epochs_file = self.make_path(".epochs")
            self.localnet.run_client("governance", "epochs", "--output", epochs_file)
            settings.append(f"epochs_file={epochs_file}")
        validator.command = [*validator.command, *(f"--set={setting}" for setting in settings)]
        validator.restart_process()
        wait_until(lambda: (validator.try_fetch_json("/v1/status") or {}).get("voting"), f"validator {index} votes")
