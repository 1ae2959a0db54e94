"""As resized.c."""

import coscatter
import numpy as np

world = coscatter.join()
layout, cells = coscatter.Layout.blocks(100, world.size), np.arange(100)
step = 0
if saved := world.last_checkpoint():
    step, field = saved.tag, world.open(saved.rounds[0], layout)
    assert np.array_equal(world.restore(saved, range(100), np.float64).ravel(), cells + step)
    assert np.array_equal(field.read(cells), cells + step)
    assert np.array_equal(field.local, np.array(layout.block(world.rank)) + step)
mine = np.array_split(cells, world.size)[world.rank]
world.checkpoint(step + 1, [world.scatter(layout, "sum", mine, mine + step + 1.0)], mine + step + 1.0)
world.close()
print("after step", step)
