#!/bin/sh
# Prints the Debian packages that the example needs and this machine lacks.
for package in etcd-server postgresql redis-server nginx python3-psycopg2 python3-redis curl jq; do
  [ "$(dpkg-query --show --showformat '${db:Status-Status}' $package 2>/dev/null)" = installed ] || echo $package
done
