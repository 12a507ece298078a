// A service process. It records its launch, looks up its dependencies, waits for its true duration, and records the outcome.
// Usage: instance RUN_DIRECTORY FIRST_ROW [DEPENDENCY FIRST_ROW_OF_DEPENDENCY]...
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

// hosts/session.py writes struct run, and analysis/results.py reads struct record.
struct run { int64_t epoch_ms, is_instant, nice; };
enum kind { LAUNCH, SUCCESS, FAILURE };
struct record { int32_t kind, row, generation, start_ms, end_ms, lookup_us, failed_lookup_count, listed_row; };

static int64_t get_microseconds(void) {
	struct timespec now;
	clock_gettime(CLOCK_REALTIME, &now);
	return now.tv_sec * 1000000LL + now.tv_nsec / 1000;
}

static int connect_discovery(void) {
	char host[32];
	int port;
	if (sscanf(getenv("LUMEN_DISCOVERY_URL"), "http://%31[^:]:%d", host, &port) != 2) exit(3);
	struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
	inet_pton(AF_INET, host, &address.sin_addr);
	int connection = socket(AF_INET, SOCK_STREAM, 0);
	struct linger reset = {1, 0};
	setsockopt(connection, SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
	connect(connection, (void *)&address, sizeof address);
	return connection;
}

// look_up returns the index of a listed instance, or -1 after an error or an empty answer.
static int look_up(int connection, const char *service) {
	char buffer[1024];
	int length = snprintf(buffer, sizeof buffer, "GET /v1/services/%s?limit=1 HTTP/1.1\r\nHost: lumen\r\n\r\n", service);
	if (send(connection, buffer, length, MSG_NOSIGNAL) != length) return -1;
	for (length = 0;;) {
		int count = read(connection, buffer + length, sizeof buffer - 1 - length);
		if (count <= 0) return -1;
		buffer[length += count] = 0;
		char *body = strstr(buffer, "\r\n\r\n"), *size = strcasestr(buffer, "content-length:");
		if (body && size && (int)strlen(body + 4) >= atoi(size + 15)) break;
	}
	char *index = strstr(buffer, "\"index\":");
	return index && !strncmp(buffer + 9, "200", 3) ? atoi(index + 8) : -1;
}

// look_up_dependencies repeats each lookup until it lists an instance, and records one of the answers.
static void look_up_dependencies(struct record *record, int dependency_count, char **arguments) {
	int connection = connect_discovery();
	for (int dependency = 0; dependency < dependency_count; dependency++) {
		int index;
		while ((index = look_up(connection, arguments[2 * dependency])) < 0) {
			record->failed_lookup_count++;
			close(connection);
			usleep(200000);
			connection = connect_discovery();
		}
		if (dependency == record->row % dependency_count) record->listed_row = atoi(arguments[2 * dependency + 1]) + index;
	}
	close(connection);
}

// count_attempt returns the number of this attempt, from 1.
static int count_attempt(int directory, int row) {
	char name[32];
	snprintf(name, sizeof name, "attempts-%d", row);
	int attempts = openat(directory, name, O_WRONLY | O_CREAT | O_APPEND, 0600);
	if (write(attempts, "x", 1) != 1) exit(3);
	return lseek(attempts, 0, SEEK_CUR);
}

int main(int argument_count, char **arguments) {
	int64_t start_us = get_microseconds();
	int directory = open(arguments[1], O_DIRECTORY), records = openat(directory, "records", O_WRONLY | O_APPEND);
	struct run run;
	if (read(openat(directory, "run", O_RDONLY), &run, sizeof run) != sizeof run) return 3;
	struct record record = {.kind = LAUNCH, .row = atoi(arguments[2]) + atoi(getenv("LUMEN_INDEX")), .generation = atoi(getenv("LUMEN_GENERATION")),
	                        .start_ms = start_us / 1000 - run.epoch_ms, .listed_row = -1};
	if (write(records, &record, sizeof record) != sizeof record) return 3;
	setpriority(PRIO_PROCESS, 0, run.nice); // It must not inherit its agent's weight.
	uint32_t behavior; // The duration in ms, then 4 bits for the number of attempts that fail.
	if (pread(openat(directory, "behaviors", O_RDONLY), &behavior, sizeof behavior, sizeof behavior * record.row) != sizeof behavior) return 3;
	if (run.is_instant) behavior = 0;
	int duration_ms = behavior >> 4, failure_count = behavior & 15;

	if (argument_count > 3) {
		look_up_dependencies(&record, (argument_count - 3) / 2, arguments + 3);
		record.lookup_us = get_microseconds() - start_us; // From the launch, so that it also dates the answers.
	}
	if (duration_ms) nanosleep(&(struct timespec){duration_ms / 1000, duration_ms % 1000 * 1000000L}, NULL);
	record.kind = failure_count && count_attempt(directory, record.row) <= failure_count ? FAILURE : SUCCESS;
	record.end_ms = get_microseconds() / 1000 - run.epoch_ms;
	if (write(records, &record, sizeof record) != sizeof record) return 3;
	char *notify_name = getenv("NOTIFY_SOCKET");
	if (record.kind == FAILURE || !notify_name) return record.kind == FAILURE;

	struct sockaddr_un address = {.sun_family = AF_UNIX};
	strncpy(address.sun_path, notify_name, sizeof address.sun_path - 1);
	if (address.sun_path[0] == '@') address.sun_path[0] = 0;
	sendto(socket(AF_UNIX, SOCK_DGRAM, 0), "READY=1", 7, 0, (void *)&address, offsetof(struct sockaddr_un, sun_path) + strlen(notify_name));
	close_range(3, ~0U, 0);
	for (;;) pause();
}
