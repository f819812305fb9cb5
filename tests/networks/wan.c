// A wide-area network between network namespaces, with delay and loss that real TCP sees.
//
//     wan NEAR_MS NEAR_LOSS PID,SITE,HOST,DELAY_MS,LOSS,RULE ...
//
// The host 10.0.SITE.HOST gets a device named `wan` in that process's namespace. A packet to another site
// has its sender's delay and percentage of loss, and one within a site has the near ones. RULE is the
// host's firewall. Twice a second it prints the percentage of packets that it has delivered late, which
// shows a machine that is too busy for its timings to count.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { OPEN, NO_UDP, OWN_SITE_BY_TCP };
enum { FAR, NEAR };
enum { SITES = 256, HOSTS = 4, MTU = 1500, NAP_MS = 2, LATE_MS = 25 };
// Where an IPv4 header has the protocol, and the last two bytes of the destination.
enum { PROTOCOL = 9, TO_SITE = 18, TO_HOST = 19 };

typedef struct Packet {
    struct Packet *next;
    double due_ms;
    int device, length;
    unsigned char bytes[MTU];
} Packet;

typedef struct {
    int device, site, rule;
    double delay_ms[2], loss[2];
    _Atomic long delivered, late;
} Host;

static Host hosts[SITES][HOSTS];

static double now_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static int passes(const Host *host, int is_udp, int way) {
    return host->rule == OPEN || (!is_udp && (host->rule == NO_UDP || way == NEAR));
}

// Carries all that one host sends. Each way has one delay, so each is a queue in order.
static void *carry(void *argument) {
    Host *from = argument;
    Packet *first[2] = {0}, *last[2] = {0}, *packet = malloc(sizeof *packet);
    unsigned seed = getpid() * 1000 + from->device;
    for (;; usleep(NAP_MS * 1000)) {
        while ((packet->length = read(from->device, packet->bytes, MTU)) > 0) {
            const unsigned char *header = packet->bytes;
            if (header[0] >> 4 != 4 || header[TO_HOST] >= HOSTS) continue;
            const Host *to = &hosts[header[TO_SITE]][header[TO_HOST]];
            int way = to->site == from->site ? NEAR : FAR, is_udp = header[PROTOCOL] == IPPROTO_UDP;
            if (!to->device || !passes(from, is_udp, way) || !passes(to, is_udp, way)) continue;
            if (rand_r(&seed) * 100.0 / RAND_MAX < from->loss[way]) continue;
            // Half a nap passes before a packet is read, and half a nap after it is due.
            packet->due_ms = now_ms() + from->delay_ms[way] - NAP_MS;
            packet->device = to->device;
            packet->next = NULL;
            *(first[way] ? &last[way]->next : &first[way]) = packet;
            last[way] = packet;
            packet = malloc(sizeof *packet);
        }
        for (int way = FAR; way <= NEAR; way++) {
            for (Packet *due; (due = first[way]) && due->due_ms <= now_ms(); free(due)) {
                first[way] = due->next;
                from->delivered += write(due->device, due->bytes, due->length) > 0;
                from->late += now_ms() - due->due_ms > LATE_MS;
            }
        }
    }
    return NULL;
}

int main(int count, char **arguments) {
    Host *all[SITES];
    int n = count - 3;
    if (n < 1 || n > SITES) return fputs("see the top of wan.c for its arguments\n", stderr), 2;
    for (int i = 0; i < n; i++) {
        unsigned pid, site, number, rule;
        double delay_ms, loss;
        int fields = sscanf(arguments[i + 3], "%u,%u,%u,%lf,%lf,%u", &pid, &site, &number, &delay_ms, &loss, &rule);
        if (fields != 6 || site >= SITES || number >= HOSTS) return fprintf(stderr, "%s is no host\n", arguments[i + 3]), 2;
        char path[64];
        snprintf(path, sizeof path, "/proc/%u/ns/net", pid);
        if (setns(open(path, O_RDONLY), CLONE_NEWNET)) return perror("setns"), 1;
        struct ifreq request = {.ifr_name = "wan", .ifr_flags = IFF_TUN | IFF_NO_PI};
        int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        if (ioctl(device, TUNSETIFF, &request)) return perror("/dev/net/tun"), 1;
        all[i] = &hosts[site][number];
        *all[i] = (Host){device, site, rule, {delay_ms, atof(arguments[1])}, {loss, atof(arguments[2])}, 0, 0};
    }
    for (int i = 0; i < n; i++) {
        pthread_t thread;
        pthread_create(&thread, NULL, carry, all[i]);
    }
    for (;; usleep(500000)) {
        long delivered = 1, late = 0;
        for (int i = 0; i < n; i++) delivered += all[i]->delivered, late += all[i]->late;
        printf("%.1f\n", 100.0 * late / delivered);
        fflush(stdout);
    }
}
