"""Runs the plan on standard input with grpcio, and prints the responses. See clients_test.go."""

import json
import sys
from base64 import b64decode, b64encode
from pathlib import Path

import grpc

plan = json.load(sys.stdin)
compression = grpc.Compression.Gzip if plan["UsesGzip"] else None
if plan["TLSFiles"]:
    credentials = grpc.ssl_channel_credentials(*(Path(path).read_bytes() for path in plan["TLSFiles"]))
    channel = grpc.secure_channel(plan["Address"], credentials, compression=compression)
else:
    channel = grpc.insecure_channel(plan["Address"], compression=compression)


def start_call(call):
    return channel.unary_unary(call["Method"]).future(b64decode(call["Request"]), timeout=100)


def get_result(future):
    if future.exception():
        return {"Error": f"{future.code().value[0]} {future.details()}"}
    return {"Response": b64encode(future.result()).decode()}


start_watch = channel.stream_stream(plan["Watch"]["Method"])
streams = [start_watch(iter([b64decode(plan["Watch"]["Request"])])) for _ in range(plan["StreamCount"])]
for stream in streams:
    next(stream)
results = []
for calls in plan["Phases"]:
    futures = [start_call(call) for call in calls]
    results.append([get_result(future) for future in futures])
results.append([{"Response": b64encode(next(stream)).decode()} for stream in streams])
channel.close()
json.dump(results, sys.stdout)
