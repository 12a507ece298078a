#!/usr/bin/env bash
# Usage: dashboard.sh OPERATOR_CONFIG OUTPUT_DIRECTORY [SECONDS]
# Watches a running cluster as 20 viewers, and then times its report. It needs these two programs, and no browser:
#   go build -o bin/ ./cmd/lumen ./benchmarks/operator/viewers
# BenchmarkPageLoad of internal/server/dashboard draws the saved answers.json in Chromium.
set -euo pipefail
config=$1 output_directory=$2 seconds=${3:-60} binary_directory=${BINARY_DIRECTORY:-bin}
mkdir -p "$output_directory"

"$binary_directory/viewers" -config "$config" -viewers 20 -duration "${seconds}s" -save "$output_directory/answers.json"
TIMEFORMAT='report: %R s, with %U + %S s of CPU'
# An unfinished recovery gives exit status 1.
time "$binary_directory/lumen" report --config "$config" --output "$output_directory/report.html" >"$output_directory/report.txt" || (($? == 1))
