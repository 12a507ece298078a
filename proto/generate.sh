#!/usr/bin/env bash
# Regenerates internal/lumenpb. Needs protoc; the plugins' versions are pinned in go.mod.
set -euo pipefail
cd "$(dirname "$0")/.."
protoc --proto_path=proto \
  --plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" --go_out=. --go_opt=module=lumen.example/lumen.git \
  --plugin=protoc-gen-go-grpc="$(go tool -n protoc-gen-go-grpc)" --go-grpc_out=. --go-grpc_opt=module=lumen.example/lumen.git \
  proto/lumen/v1/*.proto
