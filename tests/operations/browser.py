"""A real headless Chromium, driven as a person would drive the console."""

import os
import shutil
from contextlib import contextmanager

import pytest
from selenium import webdriver
from selenium.common.exceptions import ElementClickInterceptedException, StaleElementReferenceException
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By

from tests.programs import eventually, free_port

PHONE = {"width": 390, "height": 720, "deviceScaleFactor": 1, "mobile": True}


class Console:
    def __init__(self, browser):
        self.browser, self.run = browser, browser.execute_script

    def all(self, selector):
        return self.browser.find_elements(By.CSS_SELECTOR, selector)

    def texts(self, selector):
        return self.run(
            "return [...document.querySelectorAll(arguments[0])].map((e) => e.innerText)", selector
        )

    def open(self, address):
        self.run("location.hash = arguments[0]", address)

    def shows(self, selector, text, then=lambda element: None):
        """Waits for an element with this text. The page may replace or move it at any moment."""

        def found():
            try:
                element = next((e for e in self.all(selector) if text in e.text), None)
                return element and [then(element)]
            except (StaleElementReferenceException, ElementClickInterceptedException):
                return None

        try:
            return eventually(found, f"{text!r} in {selector}", 60)[0]
        except AssertionError as error:
            error.add_note(f"The page says: {self.texts('body')[0][:3000]!r}")
            raise

    def click(self, selector, text):
        def click(element):
            self.run("arguments[0].scrollIntoView({block: 'nearest'})", element)
            eventually(element.is_enabled, f"{text!r} to be offered")
            element.click()

        self.shows(selector, text, click)

    def type(self, *keys):
        """Into whatever has the focus."""
        ActionChains(self.browser).send_keys(*keys).perform()

    def tab_to(self, text):
        for _ in range(100):
            self.type(Keys.TAB)
            focused = self.browser.switch_to.active_element
            if focused.tag_name != "body" and text in focused.accessible_name:
                return
        raise AssertionError(f"Tab never reaches {text!r}")

    def sign_in(self, token):
        self.shows("#sign-in", "Sign in")
        self.all("#token")[0].send_keys(token + "\n")

    def state(self, selector, text):
        """The colour of the element that has this text."""
        return self.shows(selector, text, lambda element: element.get_attribute("data-state"))

    def box(self, selector, text):
        """Where it is on the screen."""
        return self.shows(
            selector, text, lambda e: self.run("return arguments[0].getBoundingClientRect()", e)
        )

    def confirm(self, reason=""):
        self.await_confirm_button()
        self.all("#reason")[0].send_keys(reason + "\n")

    def await_confirm_button(self):
        eventually(lambda: self.all("#confirm-send:enabled"), "Confirm to be offered")

    @contextmanager
    def on_a_phone(self):
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", PHONE)
        try:
            yield
        finally:
            self.browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


@pytest.fixture(scope="module")
def browser():
    driver = shutil.which("chromedriver") or pytest.skip("this test needs Debian's chromium-driver")
    options = webdriver.ChromeOptions()
    for option in (
        "headless",
        *["no-sandbox"] * (os.geteuid() == 0),  # Chromium will not start as root with its sandbox.
        "no-proxy-server",
        "disable-dev-shm-usage",
        "window-size=1440,1000",
    ):
        options.add_argument(f"--{option}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    with webdriver.Chrome(options, webdriver.ChromeService(driver, port=free_port())) as running:
        yield running


@pytest.fixture
def console(browser, cluster):
    browser.get(cluster.access["urls"]["n2"])
    yield Console(browser)
    browser.execute_script("sessionStorage.clear()")
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []
