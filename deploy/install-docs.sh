#!/usr/bin/env bash
# Installs the manual in a directory, with the files that its pages link to.
set -euo pipefail
mkdir -p "${1:?usage: $0 DIRECTORY}"
directory=$(realpath "$1")
cd "$(dirname "$0")/.."

install -m 644 -t "$directory" docs/* CHANGELOG.md
{
  find journal examples -type f ! -name '*.go' -print0
  find benchmarks \( -name '*.csv' -o -name README.md \) -print0
  printf '%s\0' deploy/prometheus/alerts.yaml
} | xargs -0 cp --parents -t "$directory"

# The pages of docs/ are now at the top, where the units' Documentation= expects them.
(cd docs && printf '%s\0' *.md) | (cd "$directory" && xargs -0 sed -i 's|](\.\./|](|g')
find "$directory" -name '*.md' -exec sed -i -E 's|]\(((\.\./)*)docs/|](\1|g' {} +
