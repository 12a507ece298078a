#!/usr/bin/env bash
# Builds the static executables and a Debian package for each architecture. It needs Go and dpkg-deb.
set -euo pipefail
if (($# < 2)) || ! dpkg --validate-version "$1"; then
  echo "usage: $0 VERSION OUTPUT_DIRECTORY [amd64] [arm64]" >&2
  exit 2
fi
version=$1
mkdir -p "$2"
output_directory=$(realpath "$2")
architectures=("${@:3}")
((${#architectures[@]})) || architectures=(amd64 arm64)
cd "$(dirname "$0")/.."
umask 022
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT

for architecture in "${architectures[@]}"; do
  root=$staging/$architecture
  for program in lumen lumend; do
    binary=$output_directory/${program}_${version}_linux_$architecture
    CGO_ENABLED=0 GOOS=linux GOARCH=$architecture \
      go build -trimpath -ldflags "-s -w -X lumen.example/lumen.git/internal/base/version.release=$version" -o "$binary" "./cmd/$program"
    install -D "$binary" "$root/usr/bin/$program"
  done

  install -D -m 644 -t "$root/lib/systemd/system" deploy/systemd/*.{service,target}
  install -D -m 644 -t "$root/lib/systemd/system/mount.d" deploy/systemd/lumen-mount.conf
  install -D -m 644 -t "$root/usr/share/lumen" deploy/systemd/lumen-{gate,wait}.conf deploy/kubernetes/lumen-{wait,sync}.yaml deploy/nomad/example.nomad.hcl deploy/prometheus/alerts.yaml
  install -t "$root/usr/share/lumen" deploy/debian/link-gate-drop-ins deploy/systemd/await-directory
  deploy/install-docs.sh "$root/usr/share/doc/lumen"
  install -D -m 644 <(echo 'source <(lumen completion bash)') "$root/usr/share/bash-completion/completions/lumen"
  install -d "$root/var/lib/lumen"
  install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm,postrm}
  sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@SIZE@/$(du -sk "$root" | cut -f1)/" deploy/debian/control >"$root/DEBIAN/control"
  dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$output_directory"
done
