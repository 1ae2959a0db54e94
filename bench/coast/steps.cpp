// The rival's method on coscatter alone: balanced boxes, a local deposit, halos and migration.
// All time steps from one rebalancing to the next are one step. After a failure it goes back to its last checkpoint.
// With exact=1 the library makes the deposit, which is a round of its own, and so each time step is a step.
#include "boxes.h"
#include <coscatter.h>
#include <optional>

static coscatter_world *world;
static int rank, size;

struct GoBack {};
static void check(coscatter_status status) {
    if (status == COSCATTER_OK) return;
    coscatter_failure f;
    coscatter_last_failure(&f);
    if (f.fault == COSCATTER_FAULT_UNREACHABLE || f.fault == COSCATTER_FAULT_RESTARTED || f.fault == COSCATTER_FAULT_FORGOTTEN) throw GoBack{};
    fprintf(stderr, "%s\n", coscatter_last_error()), exit(2);
}
// Only this rank hears that a read is unavailable, so it repeats only the read.
template <class Read> static void patiently(Read read) {
    coscatter_status status;
    while ((status = read()) == COSCATTER_UNAVAILABLE) usleep(100000);
    check(status);
}

template <class T, void (*free)(T *)> struct Handle {
    T *raw = nullptr;
    Handle() = default;
    Handle(const Handle &) = delete;
    ~Handle() { free(raw); }
    operator T *() const { return raw; }
    T **anew() { return free(raw), raw = nullptr, &raw; }
};
using Layout = Handle<coscatter_layout, coscatter_layout_free>;
using Result = Handle<coscatter_result, coscatter_result_free>;
using Halo = Handle<coscatter_halo, coscatter_halo_free>;

// A call that fails its step leaves the commit only the same error to give.
struct Step {
    coscatter_step *open = nullptr;
    Step() { check(coscatter_step_begin(world, &open)); }
    void commit() { check(coscatter_step_commit(&open, 0)); }
    ~Step() { if (open) coscatter_step_commit(&open, 0); }
};

template <class T> struct Arrived : coscatter_records {
    Arrived(const coscatter_halo *among, const Vec<int> &ranks, const Vec<T> &sent) {
        check(coscatter_exchange(world, among, coscatter_array_of(ranks), sent.data(), sizeof(T), nullptr, this));
    }
    ~Arrived() { coscatter_records_free(this); }
    const T *begin() const { return (const T *)items; }
};

template <class T> static void allreduce(coscatter_op op, T *values, size_t count) {
    check(coscatter_allreduce(world, op, coscatter_array_of(values, count), values, nullptr));
}

// Moves a field from one set of boxes to another.
static Vec<double> recut(const Vec<Box> &from, const Vec<double> &field, const Vec<Box> &to) {
    Vec<int> ranks;
    Vec<double> leaving, moved(to[rank].size());
    for (int r = 0; r < size; r++)
        (from[rank] & to[r]).each([&](int j, int i) {
            if (r == rank) moved[to[r].at(j, i)] = field[from[r].at(j, i)];
            else ranks.push_back(r), leaving.push_back(field[from[rank].at(j, i)]);
        });
    Arrived<double> arrived(nullptr, ranks, leaving);
    const double *next = arrived.begin();
    for (int r = 0; r < size; r++)
        if (r != rank) (from[r] & to[rank]).each([&](int j, int i) { moved[to[rank].at(j, i)] = *next++; });
    return moved;
}

struct Job : Patch {
    Model &m;
    Vec<Cuts> cuts; // None before the first balance, and then one.
    Layout grid, sums, stored;
    Halo near, wide; // With one layer of ghosts, and with two.
    Vec<int> owners;
    Vec<Particle> migrants;
    Vec<double> positions, carried;
    struct { double t; int64_t step; } now{};

    void migrate(const coscatter_halo *among) {
        owners.clear(), migrants.clear();
        for (int r = 0; r < size; r++) migrants.insert(migrants.end(), leaving[r].begin(), leaving[r].end()), owners.resize(migrants.size(), r);
        Arrived<Particle> arrived(among, owners, migrants);
        all.insert(all.end(), arrived.begin(), arrived.begin() + arrived.count);
    }
    void balance() {
        Cuts next(m, all, size, [](Vec<int64_t> &a) { allreduce(COSCATTER_SUM, a.data(), a.size()); });
        Box box = next.boxes[rank];
        take_out_strangers(m, next, box), migrate(nullptr);
        peak = cuts.empty() ? Vec<double>(box.size()) : recut(cuts[0].boxes, peak, next.boxes);
        settle(box), cuts = {next};
        coscatter_grid whole{2, {m.ny, m.nx}, COSCATTER_ORDER_C, 1, {true, false}};
        Vec<coscatter_box> boxes;
        for (Box b : next.boxes) boxes.push_back({{b.j0, b.i0}, {b.j1, b.i1}});
        const int32_t one[] = {1, 1}, two[] = {2, 2};
        check(coscatter_layout_boxes(&whole, boxes.data(), size, grid.anew()));
        whole.components = 3, check(coscatter_layout_boxes(&whole, boxes.data(), size, sums.anew()));
        check(coscatter_halo_new(world, grid, one, nullptr, near.anew()));
        check(coscatter_halo_new(world, grid, two, nullptr, wide.anew()));
    }
    // So many components of the nodes, from `first` on, with so many layers of ghosts.
    coscatter_field field(double Node::*first, size_t components, int ghosts) {
        Box box = mine.grown(ghosts);
        return {&(nodes[held.at(box.j0, box.i0)].*first), COSCATTER_F64, 3, {size_t(box.rows()), size_t(box.columns()), components},
                {ptrdiff_t(held.columns() * sizeof(Node)), sizeof(Node), sizeof(double)}};
    }
    // The top speed goes to a node of the particle's own box, and a maximum is exact anyway.
    void deposit_exactly(Clock &clock) {
        positions.resize(2 * all.size()), carried.resize(3 * all.size());
        for (Node &node : nodes) node.fastest = 0;
        for (size_t n = 0; n < all.size(); n++) {
            const Particle p = all[n];
            positions[2 * n] = p.y, positions[2 * n + 1] = p.x;
            carried[3 * n] = p.mass, carried[3 * n + 1] = p.mass * p.u, carried[3 * n + 2] = p.mass * p.v;
            double &top = nodes[held.at(p.y, p.x)].fastest;
            top = std::max(top, m.speed(p));
        }
        clock.lap(COMPUTE);
        Result result;
        coscatter_block block;
        coscatter_options options{};
        options.unstored = true;
        check(coscatter_deposit(world, sums, 1, coscatter_array_of(positions), coscatter_array_of(carried), &options, result.anew()));
        check(coscatter_local(result, COSCATTER_F64, &block));
        auto *next = (const double *)block.values;
        mine.each([&](int j, int i) { memcpy((void *)&nodes[held.at(j, i)], next, 3 * sizeof *next), next += 3; });
        clock.lap(DEPOSIT);
    }
    void time_step(Clock &clock) {
        double dt = m.time_step(fastest);
        if (!m.exact) deposit(m), clock.lap(COMPUTE);
        const coscatter_op ops[] = {COSCATTER_SUM, COSCATTER_MAX};
        const coscatter_field terms[] = {field(&Node::mass, 3, 1), field(&Node::fastest, 1, 1)}, whole = field(&Node::mass, 4, 2);
        if (!m.exact) check(coscatter_halo_combine_each(near, ops, 2, terms, 2, nullptr)), clock.lap(DEPOSIT);
        check(coscatter_halo_fill(wide, &whole, 1, nullptr)), clock.lap(READ_BACK);
        allreduce(COSCATTER_MIN, &dt, 1), clock.lap(TIME_STEP);
        advance(m, cuts[0], now.t, dt), clock.lap(COMPUTE);
        migrate(near), clock.lap(MIGRATE);
        now.t += dt, now.step++;
        if (now.step % m.rebalance == 0) balance(), clock.lap(REBALANCE);
    }

    // Rank 0 writes the flood map. A checkpoint has the particles as its items, and names a result with the map and the time.
    void save(Clock &clock) {
        Vec<Box> on_first(size, Box{});
        on_first[0] = {0, m.ny, 0, m.nx};
        Vec<double> whole = recut(cuts[0].boxes, peak, on_first);
        if (rank == 0) {
            FILE *file = fopen((m.folder + "/flood.bin").c_str(), "w");
            if (!file || fwrite(whole.data(), 8, whole.size(), file) != whole.size() || fclose(file)) perror("flood.bin"), exit(2);
        }
        clock.lap(OUTPUT);
        Vec<double> values = peak;
        values.push_back(now.t);
        Result state;
        coscatter_block block;
        coscatter_options options{};
        check(coscatter_scatter(world, stored, COSCATTER_MAX, coscatter_array_of(stored_cells()), coscatter_array_of(values), nullptr, state.anew()));
        check(coscatter_describe(state, &block)), options.tag = now.step;
        check(coscatter_checkpoint(world, &block.round, 1, all.data(), all.size(), sizeof(Particle), &options)), clock.lap(CHECKPOINT);
    }
    // This rank's nodes, and then the time. Their layout stays the same when the boxes change.
    Vec<uint64_t> stored_cells() const {
        Vec<uint64_t> cells;
        mine.each([&](int j, int i) { cells.push_back(uint64_t(j) * m.nx + i); });
        return cells.push_back(uint64_t(m.ny) * m.nx), cells;
    }
    void start() {
        if (rank == 0) m.read_shore();
        check(coscatter_broadcast(world, 0, m.shore.data(), 8 * m.shore.size(), nullptr));
        check(coscatter_layout_blocks(world, uint64_t(m.ny) * m.nx + 1, 1, stored.anew()));
        coscatter_saved saved;
        patiently([&] { return coscatter_last_checkpoint(world, &saved); });
        if (saved.round) {
            uint64_t first = saved.items * rank / size, count = saved.items * (rank + 1) / size - first;
            all.resize(count), now.step = saved.tag;
            patiently([&] { return coscatter_restore(world, saved.round, first, all.data(), count, sizeof(Particle)); });
            balance();
            Result state;
            Vec<uint64_t> cells = stored_cells();
            peak.resize(cells.size());
            patiently([&] { return coscatter_open(world, saved.rounds[0].round, stored, COSCATTER_F64, state.anew()); });
            patiently([&] { return coscatter_read(state, cells.data(), cells.size(), COSCATTER_F64, peak.data(), peak.size()); });
            now.t = peak.back(), peak.pop_back();
        } else all = m.first_particles(rank, size), balance();
        fastest = m.fastest(all);
    }
    explicit Job(Model &m) : m(m) { start(); }
};

int main(int argc, char **argv) {
    Model m(argc, argv);
    coscatter_world_info me;
    check(coscatter_join(nullptr, &world)), check(coscatter_info(world, &me));
    rank = me.rank, size = me.size;
    for (;;) try {
        Job job(m);
        Clock clock;
        auto is_due = [&](int every) { return every && job.now.step % every == 0; };
        for (std::optional<Step> step; job.now.step < m.steps;) {
            if (job.now.step == m.warmup) clock = {};
            if (m.exact) job.deposit_exactly(clock);
            if (!step) step.emplace();
            m.perhaps_die(job.now.step, rank, size);
            job.time_step(clock);
            if (m.exact || is_due(m.rebalance) || is_due(m.save) || job.now.step == m.steps) step->commit(), step.reset(), clock.lap(COMMIT);
            clock.end_step();
            if (is_due(m.save)) job.save(clock);
        }
        Findings found(m, job.all, job.mine, job.peak, clock);
        allreduce(COSCATTER_SUM, &found.particles, found.WORDS);
        check(coscatter_close(world));
        return !found.report("steps", m, clock, rank, size);
    } catch (GoBack) {}
}
