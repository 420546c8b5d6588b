"""One interface for submitting actions through the Python, the C++ or the TypeScript client."""

import asyncio
import dataclasses
import json
import shutil
import subprocess
from collections import defaultdict

import furrow
from furrow.actions import Action
from furrow.codec import Codec
from localnet import FURROW_BINARY, REPOSITORY_DIRECTORY, run_command
from request_order_checker import decode_session_request

INTERFACES = ["python", "cpp", "typescript"]
TYPESCRIPT_DIRECTORY = REPOSITORY_DIRECTORY / "clients/typescript"


async def start_driver(interface, client, keys, endpoints, genesis_file, directory, **options):
    """The first of `keys` is the owner's. `client` is a Python client of `endpoints`.

    `options` are `generator`, with which the Python driver exports requests, `requests`, which has the decoded versions
    by id, and `lifetime_ms` for the two other drivers.
    """
    if interface == "python":
        return PythonDriver(client, keys, options.get("generator"))
    key_files = [directory / f"{index}.key" for index in range(len(keys))]
    for key, key_file in zip(keys, key_files, strict=True):
        key.save_file(key_file)
    arguments, lifetime_ms = (genesis_file, ",".join(endpoints)), options.get("lifetime_ms", 4000)
    if interface == "cpp":
        driver = CppDriver(options.get("requests", {}), lifetime_ms)
        return await driver.start_process(FURROW_BINARY.with_name("furrow-client-driver"), *arguments, *key_files)
    script = await asyncio.to_thread(transpile_typescript_driver, directory / "typescript")
    return await TypeScriptDriver().start_process("node", script, *arguments, str(lifetime_ms), *key_files)


def transpile_typescript_driver(directory):
    """Returns the driver's script in a copy of the package, because another test file can be rebuilding `dist`."""
    run_command(REPOSITORY_DIRECTORY / "scripts/install-npm-packages")
    sources, packages = (TYPESCRIPT_DIRECTORY / "src").rglob("*.ts"), TYPESCRIPT_DIRECTORY / "node_modules"
    run_command(packages / ".bin/esbuild", *sources, "--target=es2022", f"--outdir={directory / 'dist'}")
    shutil.copy(TYPESCRIPT_DIRECTORY / "package.json", directory)
    (directory / "node_modules").symlink_to(packages)
    (directory / "test").mkdir()
    return shutil.copy(TYPESCRIPT_DIRECTORY / "test/driver.js", directory / "test")


class PythonDriver:
    ORDERS_ALL_KEYS = True

    def __init__(self, client, keys, generator):
        self.client, self.keys, self.generator = client, keys, generator

    async def submit_actions(self, key_index, actions, can_export):
        """Returns a task for a function that returns the `positions` of the Report, and for its `has_executed`."""
        request = self.client.sign_actions(*actions, key=self.keys[key_index])
        if can_export and self.generator.random() < 0.1:
            assert request.request_id
        return asyncio.create_task(self.read_outcome(request, await self.client.submit_request(request)))

    async def read_outcome(self, request, future):
        (outcome,) = await asyncio.gather(future, return_exceptions=True)
        claims = {
            furrow.Result: True,
            furrow.RequestRefusedError: False,
            furrow.RequestExpiredError: False,
            furrow.OutcomeUnknownError: None,
        }

        def list_positions():
            """A requote that fails while it is unsigned gets its number later, for its cancels."""
            return {decode_session_request(entry.encoded).position for entry in request.get_versions()}

        return list_positions, claims[type(outcome)]

    async def close(self):
        await self.client.close()


class ProcessDriver:
    """The process takes one line of JSON for each request, and prints lines with that request's `tag`."""

    async def start_process(self, *command):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process, self.futures = await asyncio.create_subprocess_exec(*command, **pipes), []
        assert json.loads(await self.process.stdout.readline()) == {"status": "connected"}
        self.reader = asyncio.create_task(self.read_lines())
        return self

    def write_request(self, **members):
        line = {"tag": len(self.futures), **members}
        self.futures.append(asyncio.get_running_loop().create_future())
        self.process.stdin.write(json.dumps(line, default=bytes.hex).encode() + b"\n")
        return self.futures[-1]

    async def read_lines(self):
        async for line in self.process.stdout:
            self.handle_line(json.loads(line))

    async def close(self):
        if self.process.returncode is None:
            self.process.kill()
        await self.process.wait()
        await self.reader


class CppDriver(ProcessDriver):
    ORDERS_ALL_KEYS = True
    CLAIMS = {
        "committed": True,
        "refused": False,
        "expired": False,
        "skipped": False,
        "unknown": None,
        "unanswered": None,
    }

    def __init__(self, requests, lifetime_ms):
        """`requests` has the decoded versions by id."""
        self.requests, self.lifetime_ms = requests, lifetime_ms

    async def submit_actions(self, key_index, actions, _can_export):
        members = [{"type": action.JSON_TYPE, **dataclasses.asdict(action)} for action in actions]
        return self.write_request(key_index=key_index, lifetime_ms=self.lifetime_ms, actions=members)

    def handle_line(self, outcome):
        requests = filter(None, map(self.requests.get, map(bytes.fromhex, outcome["request_ids"])))
        positions = {request.position for request in requests}
        self.futures[outcome["tag"]].set_result((positions.copy, self.CLAIMS[outcome["status"]]))


class TypeScriptDriver(ProcessDriver):
    ORDERS_ALL_KEYS = False  # A client has one key.
    CLAIMS = {"committed": True, "RequestFailedError": False, "OutcomeUnknownError": None}

    def __init__(self):
        self.positions = defaultdict(set)  # By tag.

    async def submit_actions(self, key_index, actions, _can_export):
        return self.write_request(key_index=key_index, actions=Codec(list[Action]).encode_value(actions))

    def handle_line(self, line):
        positions = self.positions[line["tag"]]
        if "encoded" in line:
            positions.add(decode_session_request(bytes.fromhex(line["encoded"])).position)
        else:
            self.futures[line["tag"]].set_result((positions.copy, self.CLAIMS[line["status"]]))
