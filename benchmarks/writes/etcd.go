package main

import (
	"context"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// etcdStore has several connections, because a gRPC server reads each in one goroutine.
type etcdStore [16]etcdserverpb.KVClient

func connectEtcd(endpoint string) (store, error) {
	var clients etcdStore
	for i := range clients {
		connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
		if err != nil {
			return nil, err
		}
		connection.Connect()
		clients[i] = etcdserverpb.NewKVClient(connection)
	}
	_, err := clients.countRecords(context.Background(), "warmup")
	return &clients, err
}

func (s *etcdStore) putRecords(ctx context.Context, keys []string) error {
	operations := make([]*etcdserverpb.RequestOp, len(keys))
	for i, key := range keys {
		put := &etcdserverpb.PutRequest{Key: []byte(key), Value: recordValue}
		operations[i] = &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}}
	}
	_, err := s[rand.N(len(s))].Txn(ctx, &etcdserverpb.TxnRequest{Success: operations})
	return err
}

func (s *etcdStore) countRecords(ctx context.Context, prefix string) (int, error) {
	reply, err := s[0].Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(prefix + "\xff"), CountOnly: true})
	return int(reply.GetCount()), err
}
