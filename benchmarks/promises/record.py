"""The record of a run: files of JSON events, to which the harness and the instances append."""

import json
import os
import time

EVENTS_FILE = "events.jsonl"
# Lookups have their own file, which a running scenario need not read.
LOOKUPS_FILE = "lookups.jsonl"


def read_clock():
    """Returns the seconds of the clock that all hosts of a run share."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class RecordWriter:
    """Appends events to a file. Each is one write, so threads and processes need no lock."""

    def __init__(self, path):
        self.path = path
        self._descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def write_event(self, kind, **fields):
        """Appends an event with the present time, and returns it."""
        event = {"kind": kind, "time": read_clock(), **fields}
        os.write(self._descriptor, json.dumps(event).encode() + b"\n")
        return event


class RecordReader:
    """Reads a file of events that may still grow."""

    def __init__(self, path):
        self._path = path
        self._offset = 0

    def read_events(self):
        """Returns the complete events that were appended since the last call."""
        with open(self._path, "rb") as file:
            file.seek(self._offset)
            lines = [line for line in file.read().splitlines(keepends=True) if line.endswith(b"\n")]
        self._offset += sum(map(len, lines))
        return [json.loads(line) for line in lines]


def read_record(directory):
    """Returns all events of the run in `directory`."""
    return RecordReader(directory / EVENTS_FILE).read_events() + RecordReader(directory / LOOKUPS_FILE).read_events()
