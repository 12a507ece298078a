package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// consulStore writes keys, which cost Consul less than catalog registrations.
type consulStore struct {
	baseURL string
	client  *http.Client
}

type consulOperation struct {
	KV struct {
		Verb, Key string
		Value     []byte
	}
}

func connectConsul(endpoint string) (store, error) {
	return consulStore{"http://" + endpoint, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: *maxInFlight, DisableCompression: true}}}, nil
}

func (s consulStore) putRecords(ctx context.Context, keys []string) error {
	operations := make([]consulOperation, len(keys))
	for i, key := range keys {
		operations[i].KV.Verb, operations[i].KV.Key, operations[i].KV.Value = "set", key, recordValue
	}
	body, err := json.Marshal(operations)
	if err == nil {
		_, err = s.sendRequest(ctx, http.MethodPut, "/v1/txn", body)
	}
	return err
}

func (s consulStore) countRecords(ctx context.Context, prefix string) (int, error) {
	var keys []string
	body, err := s.sendRequest(ctx, http.MethodGet, "/v1/kv/"+prefix+"?keys&consistent", nil)
	if err == nil {
		err = json.Unmarshal(body, &keys)
	}
	return len(keys), err
}

func (s consulStore) sendRequest(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: status %s", method, path, response.Status)
	}
	return io.ReadAll(response.Body)
}
