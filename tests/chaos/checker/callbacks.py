"""What is promised to the callback that makes writes on demand."""


def calls_on_demand(history):
    return (call for process in history.processes for call in process.calls if call.callback)


def ranges_go_through_all_items_in_order(history):
    for call in calls_on_demand(history):
        seen = call.callback
        if seen["disorder"]:
            yield 25, f"the callback of {call} was asked for {seen['disorder']} out of turn"
        if call.outcome and "tag" in call.outcome:
            history.counts["commits of writes on demand"] += 1
            history.counts.update(["callbacks that were asked again"] * (seen["passes"] > 1))
            longest = max((woke - slept for slept, woke in call.naps), default=0)
            history.counts.update(["callbacks slower than the timeout"] * (longest > history.timeout))
            if seen["next"] or not seen["passes"]:
                yield 25, f"{call} committed, but its callback was not asked for all items: {seen}"
            if seen["usage"] and seen["passes"] > seen["usage"]["passes"]:
                yield 25, f"the callback of {call} had more readings than its round had passes: {seen}"


def a_panic_goes_on(history):
    for call in calls_on_demand(history):
        if call.callback["unwound"] != ("panic" in call.misdeeds):
            yield 25, f"the callback of {call} did {call.misdeeds}, and the call ended as {call.callback}"
        elif call.callback["unwound"] and not call.callback["decided"]:
            yield 25, f"the panic of {call} went on before its round had an outcome"


def a_callback_cannot_call_the_world(history):
    """That it makes no round either shows in the numbers of the next ones."""
    for process in history.processes:
        for it in (it for it in process.events["meddled"] if set(it["got"]) != {"Usage"}):
            yield 25, f"the callback of call {it['call']} of {process} called the world, and got {it['got']}"


CHECKS = [ranges_go_through_all_items_in_order, a_panic_goes_on, a_callback_cannot_call_the_world]
