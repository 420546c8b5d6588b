"""One interface for submitting actions through the Python client or the C++ client."""

import asyncio
import dataclasses
import json
import subprocess

import furrow
from localnet import FURROW_BINARY
from request_order_checker import decode_session_request


class PythonDriver:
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


class CppDriver:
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

    async def start_process(self, *arguments):
        program = FURROW_BINARY.with_name("furrow-client-driver")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process, self.futures = await asyncio.create_subprocess_exec(program, *arguments, **pipes), []
        assert json.loads(await self.process.stdout.readline()) == {"status": "connected"}
        self.reader = asyncio.create_task(self.read_outcomes())
        return self

    async def submit_actions(self, key_index, actions, _can_export):
        members = [{"type": action.JSON_TYPE, **dataclasses.asdict(action)} for action in actions]
        line = {
            "tag": len(self.futures),
            "key_index": key_index,
            "lifetime_ms": self.lifetime_ms,
            "actions": members,
        }
        self.futures.append(asyncio.get_running_loop().create_future())
        self.process.stdin.write(json.dumps(line, default=bytes.hex).encode() + b"\n")
        return self.futures[-1]

    async def read_outcomes(self):
        async for line in self.process.stdout:
            outcome = json.loads(line)
            requests = filter(None, map(self.requests.get, map(bytes.fromhex, outcome["request_ids"])))
            positions = {request.position for request in requests}
            self.futures[outcome["tag"]].set_result((positions.copy, self.CLAIMS[outcome["status"]]))

    async def close(self):
        if self.process.returncode is None:
            self.process.kill()
        await self.process.wait()
        await self.reader
