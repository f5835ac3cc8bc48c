// Reads a patch that only changes one service's instances, straight from its MessagePack, and has `map.c` place them.
//
// It judges nothing. It declines whatever it does not know to be such a move, and has then changed nothing.

#include "map.h"
#include "texts.h"

enum { GIVEN_MAX = 1024, TEXT_MAX = 1024, ALIASES_MAX = 64 };  // Python takes a patch that has more.
enum { DECLINED = -10, UNDESCRIBED = -11, TEXTS_NEED_ROOM = -12 };
enum { HAS_IDS = 1, HAS_OTHER_TEXTS = 2 };

typedef struct {
    Map *map;
    const SlotIndex *services, *hosts;
    Texts *ids, *versions;         // By instance.
    const uint64_t *descriptions;  // By service. `moves.py` says what these two hold.
    const bool *takes_updates;
    // What the last patch had.
    int64_t service, texts;
    uint64_t description;
    // Python reads no further.
    Text given_ids[GIVEN_MAX], given_versions[GIVEN_MAX];
    int64_t request[HEAD + 4 * GIVEN_MAX];
    Search searches[1 + 2 * GIVEN_MAX];
    int64_t search_count, hosts_given[GIVEN_MAX];
} Moves;

const int64_t moves_size[] = {sizeof(Moves)};

#define IS(text, literal) ((text).size == sizeof literal - 1 && !memcmp((text).start, literal, sizeof literal - 1))

static uint64_t read_map(struct reader *r) {
    const uint8_t tag = big_endian(r, 1);
    return (tag & 0xf0) == 0x80 ? tag & 0x0fu : tag == 0xde ? big_endian(r, 2) : spoil(r);
}

// Reads a text that Python would certainly take, or nil.
static Text read_plain_text(struct reader *r) {
    Text text = read_text(r);
    uint8_t bits = 0;
    for (int64_t at = 0; at < text.size; at++) bits |= text.start[at];
    if (bits & 0x80 || text.size > TEXT_MAX) spoil(r);
    return text;
}

static Text read_id(struct reader *r) {
    Text text = read_plain_text(r);
    if (!text.size) spoil(r);
    return text;
}

// The name is looked up later, along with the patch's others.
static void read_name(Moves *moves, struct reader *r, const SlotIndex *index, int64_t *slot) {
    Text name = read_text(r);
    if (!name.size) spoil(r);
    if (!r->has_failed) moves->searches[moves->search_count++] = (Search){index, name, slot};
}

static uint64_t read_count(struct reader *r, uint64_t most) {
    uint64_t count = read_array(r);
    return count > most ? spoil(r) : count;
}

// Each field may come once.
static bool is_first(struct reader *r, int *seen, int field) {
    if (*seen & field) spoil(r);
    *seen |= field;
    return true;
}

// Writes three numbers for each instance, as `map_place` takes them. Returns how many there are.
static int64_t read_instances(Moves *moves, struct reader *r) {
    enum { ID = 1, HOST = 2, VERSION = 4, READY = 8, ALIASES = 16 };
    int64_t count = (int64_t)read_count(r, GIVEN_MAX), *given = moves->request + HEAD;
    for (int64_t at = 0; at < count && !r->has_failed; at++, given += 3) {
        int seen = 0;
        moves->given_versions[at] = (Text){NULL, 0}, given[2] = 1;
        for (uint64_t fields = read_map(r); fields && !r->has_failed; fields--) {
            Text key = read_text(r);
            if (IS(key, "id") && is_first(r, &seen, ID)) {
                given[1] = (int64_t)hash_text(moves->given_ids[at] = read_id(r));
            } else if (IS(key, "host") && is_first(r, &seen, HOST)) {
                read_name(moves, r, moves->hosts, given);
            } else if (IS(key, "version") && is_first(r, &seen, VERSION)) {
                moves->given_versions[at] = read_plain_text(r);
            } else if (IS(key, "ready") && is_first(r, &seen, READY)) {
                if ((uint64_t)(given[2] = (int64_t)big_endian(r, 1) - 0xc2) > 1) spoil(r);
            } else if (IS(key, "aliases") && is_first(r, &seen, ALIASES)) {
                for (uint64_t aliases = read_count(r, ALIASES_MAX); aliases; aliases--) read_id(r);
                moves->texts |= HAS_OTHER_TEXTS;
            } else {
                spoil(r);
            }
        }
        if (!(seen & ID && seen & HOST)) spoil(r);
    }
    return count;
}

// A description's hash is the sum of its fields' hashes.
static uint64_t hash_field(Text key, struct reader *r) {
    const uint8_t *start = r->at;
    skip_values(r, 1);
    __uint128_t product = (__uint128_t)hash_text(key) * hash_text((Text){start, r->at - start});
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

// Writes the hash that a field has with each value in an array of MessagePack.
int64_t moves_hash_field(const uint8_t *key, int64_t key_size, const uint8_t *values, int64_t length, uint64_t *hashes) {
    struct reader r = {values, values + length, false};
    for (uint64_t count = read_array(&r); count; count--) *hashes++ = hash_field((Text){key, key_size}, &r);
    return r.has_failed;
}

static void read_service(Moves *moves, struct reader *r) {
    enum { ID = 1, HOSTS = 2, INSTANCES = 4 };
    int64_t *request = moves->request;
    int seen = 0;
    request[1] = HAS_ONLY_HOSTS;
    for (uint64_t fields = read_map(r); fields && !r->has_failed; fields--) {
        Text key = read_text(r);
        if (IS(key, "id") && is_first(r, &seen, ID)) {
            read_name(moves, r, moves->services, request);
        } else if (IS(key, "hosts") && is_first(r, &seen, HOSTS)) {
            if (seen & INSTANCES) spoil(r);
            request[2] = (int64_t)read_count(r, GIVEN_MAX);
            for (int64_t at = 0; at < request[2]; at++) read_name(moves, r, moves->hosts, moves->hosts_given + at);
        } else if (IS(key, "instances") && is_first(r, &seen, INSTANCES)) {
            request[1] = 0, request[2] = read_instances(moves, r);
            moves->description += 1;
        } else {
            moves->description += hash_field(key, r);
        }
    }
    if (!(seen & ID && seen & HOSTS)) spoil(r);
}

static void read_update(Moves *moves, struct reader *r) {
    enum { SERVICE = 1, INSTANCES = 2, REMOVE = 4 };
    int64_t *request = moves->request;
    int seen = 0;
    request[1] = IS_UPDATE;
    for (uint64_t fields = read_map(r); fields && !r->has_failed; fields--) {
        Text key = read_text(r);
        if (IS(key, "service") && is_first(r, &seen, SERVICE)) {
            read_name(moves, r, moves->services, request);
        } else if (IS(key, "instances") && is_first(r, &seen, INSTANCES) && !(seen & REMOVE)) {
            request[2] = read_instances(moves, r);
        } else if (IS(key, "remove") && is_first(r, &seen, REMOVE)) {
            request[3] = (int64_t)read_count(r, GIVEN_MAX);
            int64_t *removed = request + HEAD + 3 * request[2];
            for (int64_t at = 0; at < request[3]; at++) removed[at] = (int64_t)hash_text(read_id(r));
        } else {
            spoil(r);
        }
    }
    if (!(seen & SERVICE)) spoil(r);
}

static bool read_patch(Moves *moves, const uint8_t *patch, int64_t length) {
    struct reader r = {patch, patch + length, false};
    bool has_item = false;
    moves->request[2] = moves->request[3] = moves->texts = moves->search_count = 0, moves->description = 0;
    for (uint64_t fields = read_map(&r); fields && !r.has_failed; fields--) {
        Text key = read_text(&r);
        bool is_service = IS(key, "services");
        if ((is_service || IS(key, "updates")) && !has_item && read_array(&r) == 1) {
            (is_service ? read_service : read_update)(moves, &r);
            has_item = true;
        } else if (!IS(key, "remove") || read_map(&r)) {
            return false;
        }
    }
    if (!has_item || r.has_failed || r.at != r.end) return false;
    index_search(moves->searches, moves->search_count);
    for (int64_t at = 0; at < moves->search_count; at++)
        if (*moves->searches[at].slot == BLANK) return false;
    if (moves->request[1] & HAS_ONLY_HOSTS)
        memcpy(moves->request + HEAD, moves->hosts_given, (size_t)moves->request[2] * sizeof *moves->request);
    return true;
}

// Gives those that joined their ids and versions, and looks whether any other instance has a new version.
static void follow_texts(Moves *moves) {
    const int64_t *out = moves->map->out, *joined = out + OUT_HEAD + out[0], *joined_end = joined + out[1];
    const int64_t *given = joined_end + out[2] + out[3];
    bool has_ids = !(moves->request[1] & HAS_ONLY_HOSTS);
    moves->texts |= has_ids ? HAS_IDS : 0;
    for (const int64_t *left = out + OUT_HEAD; has_ids && left < joined; left++)  // Python reads their ids next.
        __builtin_prefetch(text_at(moves->ids, *left).start);
    for (int64_t at = 0; at < moves->request[2]; at++) {
        Text version = has_ids ? moves->given_versions[at] : (Text){NULL, 0};
        if (joined < joined_end && *joined == given[at]) {
            if (has_ids && !moves->ids->spans[*joined]) put_text(moves->ids, *joined, moves->given_ids[at]);
            put_text(moves->versions, *joined++, version);
        } else if (has_ids && !are_same(text_at(moves->versions, given[at]), version)) {
            moves->texts |= HAS_OTHER_TEXTS;
        }
    }
}

// Returns as `map_place` does, or one of the outcomes above. If it `is_known_move`, no description is compared.
int64_t moves_apply(Moves *moves, const uint8_t *patch, int64_t length, bool is_known_move) {
    if (!read_patch(moves, patch, length)) return DECLINED;
    int64_t *request = moves->request, service = moves->service = request[0];
    __builtin_prefetch(moves->descriptions + service);
    map_prefetch(moves->map, request);
    if (request[2] + request[3] > moves->map->blank_count) return DECLINED;
    if (!is_known_move && (request[1] & IS_UPDATE ? !moves->takes_updates[service]
                                                  : !moves->description || moves->descriptions[service] != moves->description))
        return UNDESCRIBED;
    if (!(request[1] & HAS_ONLY_HOSTS) && (moves->ids->room < length || moves->versions->room < length))
        return TEXTS_NEED_ROOM;
    int64_t outcome = map_place(moves->map, request);
    if (outcome >= 0) follow_texts(moves);
    return outcome;
}
