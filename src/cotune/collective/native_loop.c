/* Swaps fp32 chunks with one peer: seals, paces, sends, receives, opens and adds, a record at a
 * time, while the record is in the core's cache. It never takes the interpreter's lock.
 *
 * cc -O3 -shared -fPIC native_loop.c -lcrypto -o native_loop.so, with OpenSSL 3.1 or later.
 */
#include <errno.h>
#include <openssl/evp.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <time.h>

enum { RECORD = 1 << 18, TAG = 16, JOBS = 1 << 12 };
static const double BUCKET_DEPTH_S = 0.02;

typedef struct { const char *own; char *out; size_t size; } Job;

typedef struct {
    EVP_CIPHER_CTX *cipher;
    uint64_t records, job;
    size_t offset, moved, wanted; /* In the job; and of the record under way. */
    unsigned char sealed[RECORD + TAG];
} Way;

typedef struct {
    int socket, bell, done;
    _Atomic double rate;
    double paid_until;
    _Atomic uint64_t added;
    uint64_t reported;
    Job jobs[JOBS];
    Way out, in;
    float plain[RECORD / 4];
} Loop;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static size_t record_size(Loop *loop, Way *way) {
    size_t left = loop->jobs[way->job % JOBS].size - way->offset;
    return left < RECORD ? left : RECORD;
}

static void begin_record(Way *way) {
    unsigned char nonce[12] = {0};
    memcpy(nonce, &way->records, 8);
    way->records++;
    EVP_CipherInit_ex(way->cipher, NULL, NULL, NULL, nonce, -1);
}

static void end_record(Loop *loop, Way *way) {
    way->offset += way->wanted - TAG;
    way->moved = way->wanted = 0;
    if (way->offset == loop->jobs[way->job % JOBS].size) way->job++, way->offset = 0;
}

/* Each returns 1 if it moved bytes, 0 if it must wait, and -1 if the connection is broken. */
static int send_some(Loop *loop) {
    Way *way = &loop->out;
    int size;
    if (way->job == loop->added) return 0;
    if (!way->wanted) {
        size_t length = record_size(loop, way);
        double earliest = now() - BUCKET_DEPTH_S;
        if (loop->paid_until < earliest) loop->paid_until = earliest;
        loop->paid_until += (length + TAG) / loop->rate;
        begin_record(way);
        const void *plain = loop->jobs[way->job % JOBS].own + way->offset;
        EVP_EncryptUpdate(way->cipher, way->sealed, &size, plain, length);
        EVP_EncryptFinal_ex(way->cipher, NULL, &size);
        EVP_CIPHER_CTX_ctrl(way->cipher, EVP_CTRL_GCM_GET_TAG, TAG, way->sealed + length);
        way->wanted = length + TAG;
    }
    if (now() < loop->paid_until) return 0;
    ssize_t sent = send(loop->socket, way->sealed + way->moved, way->wanted - way->moved,
                        MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0) return errno == EAGAIN ? 0 : -1;
    if ((way->moved += sent) == way->wanted) end_record(loop, way);
    return 1;
}

static int receive_some(Loop *loop) {
    Way *way = &loop->in;
    int size;
    if (way->job == loop->added) return 0;
    way->wanted = record_size(loop, way) + TAG;
    ssize_t got = recv(loop->socket, way->sealed + way->moved, way->wanted - way->moved, MSG_DONTWAIT);
    if (got <= 0) return got && errno == EAGAIN ? 0 : -1;
    if ((way->moved += got) < way->wanted) return 1;
    size_t length = way->wanted - TAG;
    begin_record(way);
    EVP_DecryptUpdate(way->cipher, (void *)loop->plain, &size, way->sealed, length);
    EVP_CIPHER_CTX_ctrl(way->cipher, EVP_CTRL_GCM_SET_TAG, TAG, way->sealed + length);
    if (EVP_DecryptFinal_ex(way->cipher, NULL, &size) <= 0) return -1;
    Job *job = &loop->jobs[way->job % JOBS];
    const float *restrict own = (const float *)(job->own + way->offset);
    float *restrict out = (float *)(job->out + way->offset);
    for (size_t i = 0; i < length / 4; i++) out[i] = own[i] + loop->plain[i];
    end_record(loop, way);
    return 1;
}

/* Until nothing can move; or, if it `waits`, until all jobs are done. Returns how many are. */
long turn(Loop *loop, int waits) {
    for (;;) {
        int sent = send_some(loop), got = receive_some(loop);
        if (sent < 0 || got < 0) return -1;
        uint64_t done = loop->out.job < loop->in.job ? loop->out.job : loop->in.job;
        if (done > loop->reported) eventfd_write(loop->done, done - loop->reported);
        loop->reported = done;
        if (sent || got) continue;
        if (!waits || done == loop->added) return done;
        int unpaid = now() < loop->paid_until;
        short events = (loop->in.job < loop->added ? POLLIN : 0) |
                       (loop->out.job < loop->added && !unpaid ? POLLOUT : 0);
        struct pollfd watched[] = {{loop->socket, events, 0}, {loop->bell, POLLIN, 0}};
        eventfd_t rung;
        poll(watched, 2, unpaid ? 1 : -1);
        if (watched[1].revents) eventfd_read(loop->bell, &rung);
    }
}

static void *serve(void *argument) {
    Loop *loop = argument;
    eventfd_t rung;
    while (turn(loop, 1) >= 0) eventfd_read(loop->bell, &rung);
    return NULL;
}

/* `done` is an eventfd, which counts the jobs that end. */
Loop *open_loop(int socket, int done, const unsigned char *out_key, const unsigned char *in_key,
                int on_a_thread) {
    Loop *loop = calloc(1, sizeof *loop);
    pthread_t thread;
    loop->socket = socket, loop->done = done, loop->bell = eventfd(0, 0);
    loop->out.cipher = EVP_CIPHER_CTX_new(), loop->in.cipher = EVP_CIPHER_CTX_new();
    EVP_CipherInit_ex(loop->out.cipher, EVP_aes_256_gcm(), NULL, out_key, NULL, 1);
    EVP_CipherInit_ex(loop->in.cipher, EVP_aes_256_gcm(), NULL, in_key, NULL, 0);
    if (on_a_thread) pthread_create(&thread, NULL, serve, loop);
    return loop;
}

void add_job(Loop *loop, const char *own, char *out, size_t size, double rate) {
    loop->jobs[loop->added % JOBS] = (Job){own, out, size};
    loop->rate = rate;
    loop->added++;
    eventfd_write(loop->bell, 1);
}
