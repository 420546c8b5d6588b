"""Detects a channel whose heights are false, have stopped or fall behind the chain."""

from collections import deque

from furrow import frames
from furrow.errors import ProtocolError
from furrow.limit_scale import LimitScale
from furrow.monitor import PROBE_INTERVAL_S, ChainMonitor
from furrow.proofs import ProofVerifier
from furrow.transport import Transport

# An idle stream gets a frame about every 2 s of block time. The rest is a margin.
MAX_FRAME_INTERVAL_S = 3.5
# A stream that is behind must cover this many heights for each new height of the chain.
MIN_CATCH_UP_RATIO = 1.5
# The number of consecutive checks that a stream may be behind, and its limit as it doubles after each move.
MIN_LATE_CHECK_COUNT = 2
MAX_LATE_CHECK_COUNT = 32
# Book changes and candles can precede the proof of their height. A smaller false lead shows within
# MAX_FRAME_INTERVAL_S.
MAX_UNPROVEN_BOOK_HEIGHTS = 1 << 16


class ChannelProgress:
    """The heights that one channel has covered, by its validator's claim."""

    def __init__(self, request: frames.SubscribeFrame, verifier: ProofVerifier) -> None:
        self.next_height: int | None = None
        self._request = request
        self._verifier = verifier
        # As of the last check by ProgressChecker.
        self.is_current = False
        self.recent_heights = deque([0] * round(MAX_FRAME_INTERVAL_S / PROBE_INTERVAL_S))
        self.late_check_count = 0
        self.idle_s = 0.0
        # The chain's proven height and time when the channel last advanced.
        self.chain_height = verifier.highest_height
        self.chain_time_ms = 0

    def record_frame(self, frame: frames.ServerFrame) -> None:
        """Raises ProtocolError unless the heights are contiguous and within the proven chain."""
        match frame:
            case frames.StreamFrame(_, from_height, height):
                if from_height != self.next_height or height < from_height:
                    raise ProtocolError(
                        f"expected a frame from height {self.next_height}, got {from_height} to {height}"
                    )
                if isinstance(frame.stream, frames.BookStream):
                    self._check_proven_height(height - (MAX_UNPROVEN_BOOK_HEIGHTS if frame.book_changes else 0))
                elif frame.proof is None:
                    self._check_proven_height(height)
                self.next_height = height + 1
            case frames.CandleFrame(_, height):
                self._check_proven_height(height - MAX_UNPROVEN_BOOK_HEIGHTS)
                self.next_height = max(self.next_height or 0, height + 1)
            case frames.SubscribedFrame(_, from_height):
                is_requested = from_height > 0 and self._request.from_height in (None, from_height)
                if self.next_height is not None or not is_requested:
                    raise ProtocolError(f"unexpected `subscribed` from height {from_height}")
                if self._request.from_height is None:
                    self._check_proven_height(from_height - 1)
                self.next_height = from_height

    def _check_proven_height(self, height: int) -> None:
        if height > self._verifier.highest_height:
            raise ProtocolError(f"a frame claims a height beyond the proven {self._verifier.highest_height}")


class ProgressChecker:
    """Has the limits of one stream, which grow while it is slow on every endpoint."""

    def __init__(self, transport: Transport, verifier: ProofVerifier, monitor: ChainMonitor) -> None:
        # Of MAX_FRAME_INTERVAL_S. A large frame can take longer on every endpoint.
        self.timeout_scale = LimitScale(transport.agreement_count)
        self._has_standby = len(transport.endpoints) > 1
        self._verifier = verifier
        self._monitor = monitor
        self._late_check_limit = MIN_LATE_CHECK_COUNT

    def check_channel(self, endpoint: str, channel: ChannelProgress) -> None:
        """Called once per PROBE_INTERVAL_S. Raises TimeoutError if the channel departs from the proven height."""
        height, chain_height = (channel.next_height or 1) - 1, self._verifier.highest_height
        self._record_height(channel, height)
        timeout_scale = 1 if channel.next_height is None else self.timeout_scale.get_scale()
        # A halted chain sends no frames on any validator.
        chain_idle_s = (self._verifier.highest_time_ms - channel.chain_time_ms) / 1000 if height else channel.idle_s
        if min(channel.idle_s, chain_idle_s) >= timeout_scale * MAX_FRAME_INTERVAL_S:
            if channel.next_height is not None:
                self.timeout_scale.record_excess(endpoint, timeout_scale)
            raise TimeoutError(f"the stream has stayed at height {height} for {channel.idle_s} s")
        if channel.recent_heights.popleft() > chain_height:
            raise TimeoutError(f"no validator proves the stream's height {height}")
        if channel.late_check_count >= self._late_check_limit and self._has_standby:
            # If this process is the slow side, every endpoint looks late.
            self._late_check_limit = min(2 * self._late_check_limit, MAX_LATE_CHECK_COUNT)
            raise TimeoutError(f"the stream is at height {height}, the chain at {chain_height}")

    def _record_height(self, channel: ChannelProgress, height: int) -> None:
        progress = height - channel.recent_heights[-1]
        channel.recent_heights.append(height)
        channel.is_current = (
            progress > 0 and not self._monitor.is_late(height) or (progress == 0 and channel.is_current)
        )
        if progress == 0:
            channel.late_check_count += channel.late_check_count > 0
        elif channel.is_current:
            channel.late_check_count = 0
            self._late_check_limit = max(MIN_LATE_CHECK_COUNT, self._late_check_limit - 1)
        else:
            is_slow = progress < MIN_CATCH_UP_RATIO * (self._verifier.highest_height - channel.chain_height)
            channel.late_check_count = channel.late_check_count + 1 if is_slow else 0
        if progress > 0 or channel.chain_time_ms == 0:
            channel.idle_s = 0.0
            channel.chain_height, channel.chain_time_ms = self._verifier.highest_height, self._verifier.highest_time_ms
        else:
            channel.idle_s += PROBE_INTERVAL_S
