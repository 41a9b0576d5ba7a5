import subprocess

from checks import DOUBLED, check, expect, expect_doubled, run_checks

COMMANDS = """d da dA dAc dAf dAo dAp db dc dconfig dC dd dD ddp dE des det deu dew df dF dFd dFp dFt dg di dl dL dm dn do dO dp dP
    drds dRp dRs ds dt dT du dv dx dX dy l z""".split()


def psql(*commands):
    arguments = [part for command in commands for part in ("-c", command)]
    run = subprocess.run(["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", *arguments], capture_output=True, text=True)
    assert "ERROR" not in run.stderr, f"{commands}: {run.stderr}"
    return run.stdout


@check
def scenario():
    r"""reads a scenario, also with `\copy` and `FETCH_COUNT`"""
    expect_doubled(line.split("|") for line in psql(DOUBLED).split())
    expect_doubled(line.split(",") for line in psql(rf"\copy ({DOUBLED}) TO STDOUT CSV").split())
    expect_doubled(line.split("|") for line in psql(r"\set FETCH_COUNT 1", "SELECT * FROM autumn.revenue").split())


@check
def describing():
    r"""every `\d` command, `\l`, `\z`, `\sv` and `\gdesc`"""
    for command in COMMANDS:
        psql(f"\\{command}", f"\\{command}+" if command != "z" else "", f"\\{command} *")
    assert "whatif.plans" not in psql(r"\d+ *.*")
    psql("CREATE VIEW dear AS SELECT name FROM plans")
    expect(psql(r"\sv dear").split(), "CREATE OR REPLACE VIEW public.dear AS SELECT name FROM plans".split())
    described = subprocess.run(["psql", "-XAt"], input=DOUBLED + r" \gdesc", capture_output=True, text=True)
    expect([line.split("|")[0] for line in described.stdout.splitlines()], ["name", "revenue"])


run_checks()
