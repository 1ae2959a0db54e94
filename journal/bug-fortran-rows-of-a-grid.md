# Fortran: one periodic flag wrapped only the first axis, and a vast box had wrapped bounds

**Found by** a test of the Fortran interface.

**How it showed.** A grid of two axes with `periodic=[.true.]` kept 48 of a mass of 72. `coscatter_layout_box` gave wrapped numbers beyond 2^31 cells.

**Cause.** The flags were padded with `.false.`, surplus flags and parts were dropped, and the bounds were converted unchecked.

**Fix.** All are refused. Surplus entries that change nothing are still taken. One flag could have served all axes, as in a halo, but that would silently change the answer of a program that relied on the padding.

**Test.** `test_rows_that_do_not_fit_a_grids_axes_are_refused`, which fails on release 0.2.0, at its first case.
