/* Solves Laplace's equation on a distorted mesh of linear triangles, by conjugate gradients without a matrix.
 * Each product gathers the nodes' values to the elements and scatters their shares back, by one pattern.
 * It checks itself by the patch test: boundary values from a plane must give that plane at every node.
 *
 *     cc finite_elements.c $(pkg-config --cflags --libs coscatter) -lm && coscatter run -n 4 -- ./a.out
 */
#include <coscatter.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

enum { SIDE = 14, NODES = SIDE * SIDE, ELEMENTS = 2 * (SIDE - 1) * (SIDE - 1) };

static coscatter_world *world;
static coscatter_layout *one_cell;
static coscatter_pattern *mesh;
static int corners[3 * ELEMENTS], elements; /* This rank's elements, three nodes each. */
static uint64_t first, owned;               /* This rank's nodes. */

static void check(coscatter_status status) {
    if (status == COSCATTER_OK) return;
    fprintf(stderr, "%s\n", coscatter_last_error());
    exit(1);
}

static double x_of(int node) { return node % SIDE + 0.2 * sin(7.0 * node); }
static double y_of(int node) { return node / SIDE + 0.2 * cos(5.0 * node); }
static double plane(int node) { return 1 + 2 * x_of(node) - 3 * y_of(node); }
static bool is_fixed(int node) { return node % SIDE % (SIDE - 1) == 0 || node / SIDE % (SIDE - 1) == 0; }

/* Collective: the stiffness matrix times `u`, at this rank's free nodes. */
static void multiply(const double *u, double *product) {
    static double values[3 * ELEMENTS], shares[3 * ELEMENTS];
    check(coscatter_pattern_gather(mesh, coscatter_array_of(u, owned), values, 3 * elements, NULL));
    for (int e = 0; e < 3 * elements; e += 3) {
        double dx[3], dy[3], du_dx = 0, du_dy = 0; /* Gradients, times twice the area. */
        for (int c = 0; c < 3; c++) {
            int next = corners[e + (c + 1) % 3], last = corners[e + (c + 2) % 3];
            dx[c] = y_of(next) - y_of(last), dy[c] = x_of(last) - x_of(next);
            du_dx += dx[c] * values[e + c], du_dy += dy[c] * values[e + c];
        }
        double area = fabs(dx[0] * dy[1] - dx[1] * dy[0]) / 2;
        for (int c = 0; c < 3; c++) shares[e + c] = (dx[c] * du_dx + dy[c] * du_dy) / (4 * area);
    }
    coscatter_result *sums;
    coscatter_block block;
    check(coscatter_pattern_scatter(mesh, COSCATTER_SUM, coscatter_array_of(shares, 3 * elements), NULL, &sums));
    check(coscatter_local(sums, COSCATTER_F64, &block));
    for (size_t n = 0; n < owned; n++) product[n] = is_fixed(first + n) ? 0 : ((const double *)block.values)[n];
    coscatter_result_free(sums);
}

/* Collective. All terms go to one cell, whose sum is exact: so the iterations are the same for any number of ranks. */
static double dot(const double *a, const double *b) {
    static const uint64_t zeros[NODES];
    double terms[NODES] = {0}, total;
    coscatter_result *sum;
    for (size_t n = 0; n < owned; n++) terms[n] = a[n] * b[n];
    check(coscatter_scatter(world, one_cell, COSCATTER_SUM, coscatter_array_of(zeros, owned),
                            coscatter_array_of(terms, owned), NULL, &sum));
    check(coscatter_read(sum, zeros, 1, COSCATTER_F64, &total, 1));
    coscatter_result_free(sum);
    return total;
}

int main(void) {
    coscatter_world_info me;
    coscatter_layout *nodes;
    uint64_t end;
    check(coscatter_join(NULL, &world));
    check(coscatter_info(world, &me));
    check(coscatter_layout_blocks(world, 1, 1, &one_cell));
    check(coscatter_layout_blocks(world, NODES, 1, &nodes));
    check(coscatter_layout_block(nodes, me.rank, &first, &end));
    owned = end - first;

    for (int e = me.rank; e < ELEMENTS; e += me.size, elements++) { /* Dealt out, with no regard for who owns the nodes. */
        int node = e / 2 + e / 2 / (SIDE - 1), *its = corners + 3 * elements;
        its[0] = node, its[1] = node + (e % 2 ? 1 : SIDE), its[2] = node + SIDE + 1;
    }
    check(coscatter_pattern_new(world, nodes, coscatter_array_of(corners, 3 * elements), 0, &mesh));

    static double u[NODES], residual[NODES], direction[NODES], product[NODES], error[NODES];
    for (size_t n = 0; n < owned; n++) u[n] = is_fixed(first + n) ? plane(first + n) : 0;
    multiply(u, product);
    for (size_t n = 0; n < owned; n++) direction[n] = residual[n] = -product[n];
    int iterations = 0;
    for (double norm = dot(residual, residual); norm > 1e-14 && iterations < NODES; iterations++) {
        multiply(direction, product);
        double step = norm / dot(direction, product), before = norm;
        for (size_t n = 0; n < owned; n++) u[n] += step * direction[n], residual[n] -= step * product[n];
        norm = dot(residual, residual);
        for (size_t n = 0; n < owned; n++) direction[n] = residual[n] + norm / before * direction[n];
    }

    for (size_t n = 0; n < owned; n++) error[n] = u[n] - plane(first + n);
    double distance = sqrt(dot(error, error));
    bool passes = distance < 1e-6;
    if (me.rank == 0)
        printf("the patch test %s: off by %.17g after %d iterations\n", passes ? "passes" : "FAILS", distance, iterations);
    check(coscatter_close(world));
    coscatter_pattern_free(mesh);
    coscatter_layout_free(nodes);
    coscatter_layout_free(one_cell);
    coscatter_world_free(world);
    return !passes;
}
